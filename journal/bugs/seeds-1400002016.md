# seeds-1400002016: a client read half of its own save after its reclaim was refused

- **Found by:** `simulate --smb` at 485aa52e. Not shown on real processes.
- **Showed as:** Two writes to one file waited for space in a full journal, and the connection of one writer was reset. Its reclaim was refused, since that WRITE had not returned. Its next read-only open read the first page of the failed save.
- **Cause:** The handle still existed, and had the reader's lease key. So the reader counted as sharing a cache with a writer, and got no version of its own.
- **Fix:** After such a refusal the handle no longer counts as a writer of that cache, until a reclaim succeeds.
- **Cost:** None is known. An open for writing still sees those bytes, as on any file server.
- **Test:** `TestReaderSeesNoWritesOfAHandleWhoseReclaimWasRefused` fails without the fix.
