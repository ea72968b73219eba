# K21: a second open on Linux saves a mix after a crash

- **Found by:** a model's review of the journal.
- **Symptom:** After a kill had dropped the first write of a descriptor, the kernel sent its cached second write through a later open of the file.
- **Cause:** Only a reopen with `FILE_OPEN` or a durable reconnect was refused, and the kernel uses any writable handle of a file.
- **Fix:** Until that machine has had an error, the writes through its next open with the lost handle's lease key fail, unless the file is emptied ([saves3-10](saves3-10.md)). That lease key gets no write caching any more, so the descriptor's later writes go through its own handle, and fail.
- **Second fix:** The refused reconnect of a read-only descriptor counted as that error, although the writing program had none. It no longer does (`linux_client/linux_open_after_failed_read_saves_mix.py`).
- **Tests:** `TestSecondOpenCannotSendCachedWritesOfLostHandle`, and `test/regression/run.py K21`.
- **Costs and limits:** One save in place fails even if the lost descriptor was closed meanwhile. After an error the next open must work, so pages that are still cached after a failed read through a writable descriptor can be sent through it. Its reconnect looks like that of a failed write. `linux_client/linux_failed_read_of_writer_saves_mix.py` is an expected failure. macOS and Windows are untested.
- **Later:** Closed: the handle is [reclaimed](../reclaiming-handles.md). If it cannot be, a failed reconnect no longer counts as the client's error.
- **After a power loss:** A client that named no previous session was not suspected. Its session's synced marker now names it; see [the rule](../reclaiming-handles.md#what-a-session-may-continue). Test: `TestReopenWithoutPreviousSessionFailsAfterAPowerLoss`.
