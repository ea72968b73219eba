# handles3-7: a nolease reader gets a mix across its own computer's overwrite

- **Found by:** a tester (a model), in the fix of [clients9-9](clients9-9.md). df049876 does not have it.
- **Showed as:** a program read half of a file, another of its computer overwrote it, and the first read the rest of the new version.
- **Cause:** Linux gives one handle to both an earlier and a later reader, so it either misses that save or moves to it. A mount with leases moves too.
- **Why the fix stays:** without it, that computer silently lost its own edits.
- **Test:** `linux_client/nolease_reader_mixes_versions.py`, an expected failure.
- **Later fix:** That script now passes, since [a sequential read ends in its version](../superseded-reads.md). That page has the cost, and what remains.
- **Expected failure:** `linux_client/nolease_reader_that_seeks_mixes_versions.py` shows what remains.
