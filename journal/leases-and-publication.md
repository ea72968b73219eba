# Leases must not delay a save or hide a reload

## Problem

A version is cut when a written handle closes, and conflict detection depends on the gateway seeing
which version a client loaded. Client caching works against both:

| Caching | What the client does | Effect |
|---|---|---|
| Handle (H) | holds CLOSE back after the application has closed the file | the save stays unpublished for seconds |
| Write (W) | keeps written data in memory | the gateway does not even have the save |
| Read (R) | serves a reload from memory | the base-version record is not advanced, and the next save makes a false conflict copy |

This comes from MS-SMB2 and from what clients are reported to do. No Windows or macOS client was available.

The next sections describe the first design. [The last one](#second-design-no-answered-write-behind-handle-caching) has what replaced its timers and its withheld leases.

## Options for W and H

| Option | Result |
|---|---|
| Grant only R | Not built. Durable handles need H, and every oplock level above II needs W, so the durable suites (38 smbtorture tests) and most of the lease and oplock suites (81) could not pass. |
| Cut a version when a written handle is idle | Not built. The server cannot tell a deferred close from a pause in the middle of a save, so it would publish half-written files. |
| Break W and H at the first write | Measured with a timeout of zero: the same 4 tests fail as with the chosen option. But every large copy would lose its durable handle at its first byte. |
| Break W and H 100 ms after the last write | The first version. Linux `cp` of 64 MiB writes back in bursts, lost W in the first pause, and then wrote synchronously: 793 WRITE requests. |
| **Break only H 100 ms after the last write** | Chosen. The same copy takes 17 WRITE requests (one run each, Linux 6.1 in QEMU). W was a wrong suspect: without H a client sends its data and CLOSE when the application closes the file, and no version is cut earlier than that anyway. |

4 smbtorture tests fail because they write, wait, and expect the caching to be intact (`lease.complex1`,
`lease.v2_complex1`, `oplock.batch21`, `oplock.brl2`). An oplock has no level with W but without H that a break
may announce, so a batch oplock falls to level II.

The break asks the one party that knows: a client whose application has closed the file answers with CLOSE,
and any other answers with an acknowledgement. A caching client's save is therefore published 100 ms plus one
LAN round trip later than that of a client without a lease. A rename cuts the version at once, so a save by
temporary file and rename does not wait. A timeout of 1.5 s passed the 4 tests, but would by itself exceed
the target for save-to-open.

Writes that a client has only cached start no timer. So a handle with write access keeps W and H together for at
most 10 s. It then loses H if it created or overwrote the file, and otherwise W, so that it stays durable.

Cost: a document that stays open after a save in place has no H, so its handle is no longer durable.

### A dead connection looks idle

The timer fires when Wi-Fi drops in the middle of a copy, long before the server notices the loss. An ordinary
break would time out and end the durable handle in exactly the case for which it exists. So this break has no
timeout until another request depends on it, and it is withdrawn when the session ends.

## R and base versions

A change by another site breaks every lease on the file to none, so a reload of new content reaches the gateway.
Three gaps remained:

- A previewer reads the new version right after the change notification. That read does not advance the base,
  but it fills the client's cache, and the user's reload is then invisible. No caching is granted while the
  client's base is outdated (`Handle.HasOutdatedBase`). Refusing leases for a fixed time after a change was the
  alternative; it is wrong in both directions.
- Two users of one machine share one cache, but have separate base records. The second user's open breaks the lease.
- A read-only handle keeps its version. It gets no caching while another handle has unsaved writes, and a lease is
  not upgraded while such a superseded handle could fill its cache.

## A client that does not answer

Readers never wait for a break that another site caused. Writers and opens that would otherwise get a sharing
violation wait at most 2 s. Breaks between clients of one site keep the 35 s of Windows. After such a timeout the
server regards the lease as gone, but a client that was merely slow keeps what the break left it. It is therefore
still sent a break at the next remote change. Sending that break at the timeout would be simpler, but
`oplock.batch22a` expects exactly one notification.

## Second design: no answered write behind handle caching

On Linux 6.1, `open`, `write`, `close` and an immediate kill left the old content ([kill-1](bugs/kill-1.md)): the kernel still held the CLOSE. The break after 100 ms also
made parallel appends lose rows, and had collected a 10-second timer, a drain at each stop and three kinds of waiting open.

What the sources say:

| Client | Defers CLOSE | Otherwise |
|---|---|---|
| Linux 6.1 (`cifs_close`) | With exactly RWH | It reuses a readable handle. The timer of the first close then holds a reference, so even a break does not bring that CLOSE forward. It cannot acknowledge a break during a synchronous `write` |
| macOS (`smbfs_close`) | With H, but after a FLUSH | On a continuously available share it asks for no lease (`smb2_smb_create`) |
| Windows (not run) | With H | Microsoft's storage blog says that continuous availability gives write-through, so each WRITE would be a save |

| Option | Result |
|---|---|
| No H for any writable open | Not built. smbtorture's lease tests open with all access and expect RWH |
| Persistent handles without H for all | Not built: see the table. On such a share smbtorture's `persistent-open-lease` expects RWH too |
| No H for an open that creates exclusively or overwrites, and for others a break before the reply to the first change | 353 of 365 passes. Samba's client fails a request that a break overtakes unless the test has a handler (5 tests), oplock tests expect batch (6), and `lease.timeout` expects an upgrade to RWH over its own writes |
| **The same, but 100 ms later for oplocks, a change of the size alone, and that upgrade** | Chosen. 365 passes. For these three the rule is as weak as before |
| In addition, no H for any writable open of Linux | Three processes that append to one log lost 31 of 720 rows, and with `a+` most logs had up to 108 of 120 rows zeroed. A first script, with 1,920 rows, lost none and nearly misled me |
| **No H for a readable and writable open of Linux, unless the file is empty or a known log; a short append keeps H and is saved before its reply** | Chosen. With the guest suspended twice a second, 0 of 1,920 rows were lost in two runs, against 2 in one run of 9e351ba. The script took 123 s beside that release's 91 s, on a shared machine |

The reply waits for the acknowledgement, since Linux handles a break on a work queue that `close()` can overtake. It waits at most 100 ms, since that acknowledgement may need the reply.

A CLOSE that precedes the acknowledgement may be a deferred one, and a later one is an application's. That separates two cases that had the same requests ([clients-4](bugs/clients-4.md), [saves4-1](bugs/saves4-1.md)).

What remains:

- If Linux gives one handle to two descriptors, the first `close()` sends nothing. No server can see it. After a kill the write is reclaimed with the other descriptor, or is a cut-off save.
- The first parallel `a+` appends to a log that is not empty, after each start of the gateway, run without H and can lose a row. That is read from the code.
- A readable handle of an empty file or a log keeps H, so if Linux reuses it for a write that is no short append, its CLOSE can be a second late.

### No lease is withheld

Withholding R to see a reload cost that open its durability ([spec-1](bugs/spec-1.md), [spec-7](bugs/spec-7.md)), and exposed a fault of the kernel's `sendfile` ([linux6-2](bugs/linux6-2.md)).
A grant of R now counts as a possible load. Withholding only H was built first. MS-SMB2 ties durability to H, so it was removed: a reload through a previewer's cached handle is invisible, which can cost a needless copy.

### Attempts at one rule for all clients

Three exceptions remain: the break after 100 ms, and two rules that recognize Linux. Each was replaced by the general rule, and restored.

| Attempt | Result |
|---|---|
| Every break precedes the reply, with no delay of 100 ms | 8 of the 111 passing lease, oplock and durable tests of smbtorture fail: `durable-open.alloc-size`, `delete_on_close1`, `delete_on_close2` and `read-only`, `durable-v2-setinfo`, `oplock.brl1` and `brl3`, and `lease.timeout` |
| A short append is saved at once for every open with a lease key and all sharing | Other clients' half-written saves are published, and `TestDeferredCloseDoesNotPublishNextSave`, `TestDeferredCloseOfOtherClientsDoesNotPublishAppend` and `TestEveryReconnectFailsAfterDiscardedWrites` fail |
| Every client's first FLUSH after an overwrite beside an open writer is skipped ([clients6-4](bugs/clients6-4.md)) | The tests of `smb/files` pass, but only because none covers it: a program's real FLUSH would be answered and not be durable |

Not built, for the last: break the cache's write caching before the overwrite, so that its cached writes arrive first. The wait needs a timeout, which would then decide what is saved.

W and H together are limited to 10 s again, since a client that sends no write triggers no other rule ([kill-1](bugs/kill-1.md)). The break now always takes H, because durability no longer depends on that.
