# seeds-546: an open that waited for a download cached a handle of a renamed or deleted file

- **Found by:** `simulate --smb --extended`, seeds 546 and 639. Not shown on real processes.
- **Showed as:** A Mac read the previous version 5 s after its own office had saved by renaming the document aside. After a delete, the name gave `DELETE_PENDING` for as long as a client kept its idle handle.
- **Cause:** A rename or delete breaks the handle caching of the existing leases. An open that was admitted, but still waited for its data, had no lease yet, and then got handle caching that nothing broke.
- **Fix:** The break also marks such opens, and they get no handle caching.
- **Cost:** Such a handle is not durable, unless it is persistent.
- **Test:** `TestOpenThatMissesABreakCachesNoHandle` fails without the fix.
