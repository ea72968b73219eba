# saves4-1: a deferred close publishes half an append (partly fixed)

- **Found by:** a model tester of the area `saves4`. A regression from the third fix of [clients-4](clients-4.md).
- **Symptom:** A deferred CLOSE made a version of the first appended bytes of a later handle's save, which stayed after a disconnect.
- **Cause:** `hasOnlyAppends` saved at the close of the older handle, for every client.
- **Fix:** It does so only for the Linux kernel, which is known to send an older descriptor's writes through a newer handle.
- **Tests:** `TestDeferredCloseOfOtherClientsDoesNotPublishAppend`, and `test/regression/run.py saves4-1`. `TestCloseOfOlderHandleSavesAppendWithoutBreak` again checks that a second write-only open keeps handle caching, and that the version appears while the other handles are open. Its former write in place is the open script of clients-4.
- **Still open:** On Linux, these requests are also those of an append that its program has closed. Not saving loses that append in a crash, while saving loses nothing. Telling them apart by a lease break lost rows twice ([saves3-5](saves3-5.md), [clients4-6](clients4-6.md)). `linux_client/linux_deferred_close_publishes_partial_append.py` is an expected failure.
- **Later:** Its script passes, since [handle caching ends before a write is answered](../leases-and-publication.md#second-design-no-answered-write-behind-handle-caching). A short append to a log is now saved at once, even if it is half a row.
