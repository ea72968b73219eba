# Assumptions about S3, SMB and libraries

Problem: sitefs has never run against Amazon S3 or Windows, so a wrong assumption about either would pass every test.
The code was read against the API comments of `aws-sdk-go-v2/service/s3` v1.116.1, the source of Pebble v2.1.7, and
excerpts of MS-SMB2. "Read" means that only our code was read, against well-known behaviour. Nothing here ran on Amazon S3.

## Faults found

| Assumption | Fact | Fix |
|---|---|---|
| The S3 client's limiters limit a site | Files up to 1 MiB and all pushes use the sequencer's connections, which had no limit | Both share one limiter per direction. On loopback with `upload_limit = "8 Mbit/s"`, 50 files of 200 kB took 10.6 s, none by a direct put (one run) |
| A response that is silent for 3 s has stalled | `CompleteMultipartUpload` sends its header at once and may take minutes, with whitespace at an unstated interval | That request may be silent for 5 minutes. Only `export` to a bucket uses it |
| Keys are short | `store.prefix` was unbounded, and S3 allows 1,024 bytes | At most 512 bytes |
| 403 at start-up is final | Credentials expire, and a running gateway treats 403 as an outage. A restarted one exited, so the office lost its cache and unstored saves until someone repaired the credentials | A gateway that has a state directory serves it and retries |
| A wrong clock only misnames conflict copies | S3 refuses a signature over 15 minutes off with 403 `RequestTimeTooSkewed`. The SDK learns the offset from that response (`aws/retry/middleware.go`), but with its retries off the first request failed as "access denied", at every start | That code is retried. A test's server is a day ahead |
| Every 400 may be temporary | `InvalidBucketName` made `init` wait 20 s | It is final |
| Writing the index can return "disk full" | Pebble calls `Fatalf` when a commit fails; the simulated full disk does not cover the index | None: the cache leaves 256 MiB free. The manual now says that the gateway can exit if another program takes that |

Limiting whole messages was rejected for the reason in [s3-client.md](s3-client.md). Throttling the control connection was
rejected without a trial: a heartbeat would queue behind 16 KiB of every transfer, and a sequencer is abandoned after
500 ms of silence. So its bytes count and never wait, and they can delay the rest by at most 2 s.

## Assumptions that hold

| Topic | What the code does | Against |
|---|---|---|
| 403 or 404 | S3 answers 403 for an absent key without `s3:ListBucket`. The policy grants it, and 403 is never taken as absence | SDK |
| 409 | Unclassified, so callers repeat the conditional put. With a stale ETag that gives 412, and the head is read | SDK |
| 405 for a delete marker's version | Counts as not found | SDK |
| 404 for `If-Match` | Counts as a failed condition | Read |
| SDK retries | Off, so a put's own success cannot return as 412 unnoticed | Read |
| ETags under SSE-KMS | Only ETags that the store returned are compared; none is computed | Read |
| Range of an empty object (416) | Empty imported files make no request; export takes 416 as the end | Read; an empty import on MinIO |
| Paging | Ends on `IsTruncated`, not on a short page. A key's versions are joined across pages, and the version that the marker names is not deleted before the next page | Read |
| Version order | The server's order is kept within versions and within delete markers; times only interleave the two | Read |
| Listed keys | Requested URL-encoded | `a b+c%20.txt` on MinIO |
| Checksums and SSE-KMS over TLS | Over TLS the SDK sends the CRC-32 as a trailer, which plain HTTP tests never exercise | Saves, a 30 MB file, `verify`, `export` to a bucket and `gc` on MinIO with TLS and `aws:kms` |
| Permissions for `If-Match` | It needs `s3:GetObject` as well as `s3:PutObject`. Both policies grant both | S3 user guide, "conditional writes" |
| Deterministic protobuf | Rows in the digest use it, and it is not promised across library versions. The messages have no maps. The release fixture's `verify` compares such rows, so an upgrade that changes them fails a test | Read; `TestDisksOfAReleaseOpenWhole` |
| lumberjack | `MaxBackups` 0 keeps every file. The 10 MiB minimum keeps it positive | Read |
| zstd and S2 decoders | Unbounded by default. Each has a size limit | Read |
| Pebble `Sync` | An empty `LogData` record is a real log write, so it syncs earlier unsynced commits | Pebble |
| Pebble `Close` | Must not overlap other calls. The stores close after the site's tasks have returned | Pebble; read |
| NEGOTIATE, VALIDATE_NEGOTIATE_INFO | Dialect choice, status codes, and disconnects for 3.1.1, a short buffer or a changed value | MS-SMB2 3.3.5.4, 3.3.5.15.12 |
| Session setup, signing | No mismatch seen | Read |
| `alerts/` | One small object per shared event; `sitefs gc` deletes it after 30 days | Read |

One deviation stays. MS-SMB2 has a 3.1.1 server compare the whole dialect list in VALIDATE_NEGOTIATE_INFO. sitefs
compares the dialect that the list selects, which detects every downgrade.

## SMB against the specifications and clients' sources

The file commands were later read beside the text of MS-SMB2 and MS-FSA, the lease and reconnect code of Apple's
SMBClient, and Linux's `cifs_reopen_file`. smbtorture had passed with every fault below. Each has a test that failed
before its fix. What a real client would do is inferred from those sources; none was run for this.

| Assumption | Fact | Fix |
|---|---|---|
| A client that loses a handle tells its application | macOS reopens a shared handle that was not durable, and Linux any handle, with `FILE_OPEN`. Other servers still have the earlier writes. sitefs has rolled them back, so the rest of the save would land on the old content and be published | That client's first `FILE_OPEN` for writing fails. Overwriting or creating the file is a new save, and succeeds |
| A break that follows an acknowledgement repeats the epoch | A client adopts a state only with a new epoch (3.2.5.19.2; macOS does so), and would go on caching after another site's save. Windows servers without certain updates do repeat it (note 249) | A new epoch if publication or another site caused either break. Otherwise it is repeated, because `lease.v2_breaking3` requires that |
| Breaks can be held from when the CREATE handler returns | One queued before that overtook the response, which then granted the caching again. It always happened for a second user of one machine | They are held from the grant, under the file's mutex |
| A reconnect names the file's current path | It names the lease's (3.3.5.9.12). After another site renamed the directory, the reconnect failed and the save was cut off | Either is accepted, and the missed break follows the response |
| A lease keeps its first name | A rename updates it (3.3.5.21.1). After a rename and another site's delete, saving to the new name failed | It is updated |
| `FILE_APPEND_DATA` allows no write below the end | The text says so, but Windows allows it (note 365), so a client may replay or reorder such writes | Allowed if the descriptor grants `FILE_WRITE_DATA`. An append-only ACL still holds |
| A smaller allocation truncates to that byte | NTFS truncates to the next cluster boundary (MS-FSA 2.1.5.15.1); FAT does not | As NTFS |

Two other options for the reopen were not built. Publishing the writes of a lost handle, as other servers do, shows half a
save to every office. Resuming the cut-off save at the reopen would also hand it to an application that opens the file anew.
That fix did not work for Linux or across a restart: see [the next section](#the-reopen-with-a-real-linux-client).

Compared with no further fault: MS-SMB2 3.3.4.2, 3.3.4.7, 3.3.5.2.7.2, 3.3.5.2.10, 3.3.5.6, 3.3.5.9.10 to 12, 3.3.5.10, 11, 13, 18,
3.3.5.22.2, 3.3.6.5 and 3.3.7.1; MS-FSA 2.1.5.1.2, and 2.1.5.15.2, 3, 5 and the checks of 12. These deviations stay:

| Specification | sitefs | Why it stays |
|---|---|---|
| A failed member fails the rest of a related compound | Only a failed CREATE does | The CLOSE must run. A refused write already fails FLUSH, rename and CLOSE |
| Channel sequences are kept per open | Per session, once it has a second channel | A client has one sequence per session |
| SUPERSEDE needs DELETE; an overwrite also needs the rights to write attributes and EAs | Both need `FILE_WRITE_DATA` only | That right already allows replacing the content |
| A stream open that denies deletion fails if the file is open with DELETE | Checked only in the other order | The delete waits for the stream's close anyway |
| A negative write offset appends (MS-FSA) | Only -1, on a handle without `FILE_WRITE_DATA` | It is refused, not misplaced |
| A lease key may name another file once its file is marked for deletion | `INVALID_PARAMETER` | No client is known to do that |
| The parent lease key is echoed | It is not | There are no directory leases |
| A CREATE can be replayed until its handle is used | Until it is closed | A client that used the handle has the response |
| Statuses: reconnect by a wrong name, overwrite of a directory, rename from or onto a name with a pending delete | Other error statuses | Each request fails either way |

Not compared with the text: byte-range locks, CHANGE_NOTIFY, the layouts of MS-FSCC, server-side copy, descriptors and RPC.

## The reopen, with a real Linux client

`TestLinuxKernelClientAfterDiscardedWrites` overwrites the blocks `abcd` in place from Linux 6.1, with a dropped connection or a killed
gateway after block `A`. With one failed `FILE_OPEN`, both faults saved `aBCD`, and every write and `fsync` succeeded. The kernel retries.

| Option | Result |
|---|---|
| Keep failing opens with the lost lease key | Not built. Linux has one key per inode, so a new open would fail too |
| Accept the reopen, and fail its I/O until it truncates | Not built. It needs a check in every data command |
| Fail the durable reconnect of that file ID with a status other than `OBJECT_NAME_NOT_FOUND` | Chosen. Linux sends one before each reopen and opens by name only after that status. Each `fsync` fails with `EBADF`, `dd` without `fsync` fails too, the file stays `abcd`, and a new open works. It deviates from MS-SMB2 3.3.5.9.7; smbtorture's results are unchanged |

Apple's `smbfs_smb_reopen_file` asks for no lease and revokes the file after one failure. So one failed `FILE_OPEN` remains for it, and an open
with a new lease key no longer fails. macOS and Windows were not run.

The record is now a slot in an unsynced file, so it survives the process. Writing it only at shutdown would miss a kill, and a log would need
compaction. Hashing the path, writing the slot and zeroing it take 3.3 to 3.6 µs on ext4. A flush clears the record only if no write completed
after the flush began.

Median latency of a 64 KiB save in ms, in alternating runs, at a load average near 40 on 32 cores:

| Benchmark | Before | After |
|---|---|---|
| `BenchmarkSave`, ext4 | 3.46, 2.97, 2.04, 3.05, 3.07 | 2.94, 2.99, 1.95, 3.18, 3.19 |
| `BenchmarkSave`, tmpfs | 1.39, 1.38, 1.37, 1.27, 1.32 | 1.46, 1.46, 1.37, 1.28, 1.29 |
| `bench --suites local`, whose client has no lease and so no record | 9.24 (9.07 to 9.70) | 9.57 (8.49 to 10.3) |

### Without a lease, and after a power loss

A `nolease` mount sends no durable reconnect, and its reopen looks like any new open, so the option rejected above was built after all, as a wrapper of the handle: the open succeeds,
and its writes fail. On Linux 6.1 both later `fsync` calls fail, the file stays `abcd`, and a new open works. Exempting a handle that first reads or writes offset 0 was rejected,
because many formats write their header last. So an application that really starts again, in place and without a lease, gets one needless error.

Syncing each record would add a sync to every save. Treating every crash as a power loss would fail the flushed logs that now survive a kill. So records are synced within 50 ms,
one marker per client is synced first, and a changed boot ID makes that client's prompt reopens suspect. The test replaces the file with its synced state; no real power was cut.

## Flushed data that a delete discards

Flushed data hides another site's concurrent save, and only a rename onto the file and a delete discard it. Both were
believed to run its conflict check. The delete only left a base for the rest of a save, so deleting an existing file and saving
nothing removed a version that no client could have read, once that was 30 s old. The delete now keeps a copy
(`flushed.txt` in the scenarios). One check in `detachNode` was rejected: the copy must be staged before the tombstone or the new
version, a rename first compares contents, and deleting a new file leaves the hidden version under its name with no copy.

## Tests that their authors had changed

| Test | Verdict |
|---|---|
| Feed: pushes only to interested sites | Strict. It fails if every site gets pushes, or if a read subscribes to the directory |
| Feed: writer behind the floor | Strict. It asserts that the trimmed key was created again, and fails without the floor check |
| Feed: forgotten writer | Counted records at one site. Now checks their order at both, after repeats would have arrived |
| Feed: competing pipelines | Would pass with every record dropped. Now resends those (10 to 89 of 600 in 30 runs) and requires all |
| Simulation: a new site | Its bound had grown from 30 s to 3 minutes. It is 30 s again |
| Simulation: known contents | A refused read entitled the client to replace the content. Now only an answered read, or one cut off by a crash, does |
| Simulation: old directory paths | A delete or rename of an absent path excused every file with that base name. Now it excuses none. A save by an old path is still matched by base name |
| Simulation: reads during a create; swaps onto a backup name | Both are real limits of the promises, and the manual now states them |
| Simulation: the backup of an interrupted save | Excused even if the rename to the backup name was refused. Now only if it may have happened. It is a real limit, which the manual states |
| Simulation: an in-place save judged at its end; the loaded directory followed by ID | Sound: the 30 s rule applies at the acknowledgement, and to the name that was loaded |
| Simulation: retry when the feed moved, a read begun on a full disk not counting as cached, collected tombstones, a nameless damage report after a failed sync | Sound: the check of every acknowledged save still applies |
| Simulation: a read whose sync failed counts as known | Sound. As with a lost reply, the gateway cannot know whether the client has the bytes. An editor whose load failed does not save, so only a later blind save is excused |
| Simulation: the arrival window ends between two renames | Sound: the second rename is the one judged. But every use of the window counted from the content's creation, so an edit made in a long partition was unprotected on arrival. It now counts from the first put |
| Simulation: a save after a lost disk is not an observation | Too weak: it dropped P4 for every such save. Now only if the new disk did not show the parent |
| Load: streamed comparison, and workers beside the gateways | As strict. Every byte and the length are compared, and the acknowledgement's time can only be early |
| Scenarios: the sequencer cannot read packs | No check is weaker, but the scripts run without the default pack push. Its own tests, the simulation and the audit have it |

The tightened simulation failed 1 of 20,000 seeds, as did the earlier one on that seed. It was a real fault: when a
colleague's save renamed a file aside between a client's open and its first read, the base was recorded only for the
backup's name, and that client later replaced another site's version without a copy. The first fix recorded the base with
the renamed version's epoch, and made a conflict between two clients of one site. The handle now keeps what it read before the rename.
