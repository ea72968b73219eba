# clients9-9: a nolease mount does not see its own save beside a reader

- **Found by:** a tester (a model), with Linux 6.1.
- **Showed as:** while one process had a file open, `cat` gave the content from before that computer's closed save. Of two edits in turn, the first was lost.
- **Cause:** the kernel gives its read-only handle to each later reader. That handle followed its computer's writes only by a lease key.
- **Fix:** a reader and a writer of one Linux client without leases get a common cache key once both are open.
- **Cost:** as with leases, such a reader sees its computer's unfinished writes, and fails once that computer writes to another version.
- **Test:** `linux_client/linux_nolease_own_save_is_invisible_beside_reader.py`, which its tester saw failing, and `TestUnleasedReaderFollowsOnlySavesOfItsMachine`.
