# A reader beside a writable handle of its cache

A read-only handle keeps one version. [simulation-1 and simulation-2](bugs/simulation-1.md) were two ways in which a program lost that, because its computer also had a handle with write access.
The SMB oracle excused the first. Without the excuse, seeds 110 and 2053 of the first 2,500 read a mix. With the changes below both pass, and the three other failures of that range (278, 1122, 1544) are the same.
No real Mac or Linux client was used. The tests are in `smb/files/shared_handle_test.go`, and three of them failed before.

## macOS moves its readers

In `smbfs_open` (SMBClient-538.121.1), an open that needs more access than the shared handle sends a CREATE, closes the old handle and gives all descriptors the new one. No later READ says which program sent it.
So every read through the new handle must return the old version, or fail.

| Option | Verdict |
|---|---|
| Fail the reads of the new handle once the old one is closed | Not built. The editor could never load while the viewer is open. The size in the CREATE response also rules out a switch of versions at that CLOSE |
| Give every new writer the version of its cache's readers | Not built. On Windows, an indexer's open handle would make an editor stale |
| **Do that only in a session with Apple's create context, between two handles that deny no sharing** | Chosen. That Mac's read-only opens get the old version already, with no request. `smb2fs_reconnect` repeats the context if the server answered it. It selects what is read: a save of the old version gets the usual conflict copy |

`vfs` had the rule already, for a reader that takes a lock: a handle that has read one version goes on only to this office's successors of it, or to an append. `DataOptions.Replaces` applies it to the new handle.

- **Cost:** the Mac's editor gets the old version while another program has that open, as its read-only opens do. If a handle with `O_SHLOCK` or `O_EXLOCK` has read the newer one, the open fails instead.
- **Still a mix:** after a save in place in the same office, as on any file server and as for every reader whose cache has a writer. Keeping the old version there would give turn-taking updates a conflict copy.

## Linux leaves a handle unreclaimed

The first guess was that the gateway must tell an orphan from an idle descriptor. It need not: a reader shares a session only to see its own cache's writes, and a disconnected handle sends none before its reclaim.
So such a handle counts as a writer only if it has unflushed writes. Otherwise the reader is pinned, and joins at the cache's next change, by the same `advanceCache` that a new writer runs.
A reader that was pinned to the last flush had to join too, or that write would have failed its reads.
