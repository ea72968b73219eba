# clients2-25: the close of an idle handle publishes half an overwrite (open)

- **Found by:** a model tester of the area `clients2`. It is the cost of [clients-4](clients-4.md).
- **Symptom:** During an overwrite, a second writable handle of the same lease is opened and closed. The first half becomes a version, and stays if the connection is then lost.
- **Why it stays:** Linux sends a descriptor's writes through any writable handle of the file. So `exec 7>log; echo row >>log` sends exactly these requests, and there the CLOSE acknowledges a write. Not saving loses that write in a crash, while saving loses nothing: the previous version is in the history. The gateway saves.
- **Tests:** `test/regression/run.py clients2-25`, as an expected failure.
- **Later:** If the handle that wrote is lost before it flushes or closes, by a disconnect, a kill or a power loss, [a notice](../held-versions.md) says that the save may be incomplete and names its predecessor (`TestLostSessionLeavesHeldVersion`).
  History keeps that for the usual time: 30 days if the same device had saved it, and otherwise 400. The half still has the name, so the script stays an expected failure.
- **Partly fixed:** Where the writes replace existing bytes, that CLOSE is now a flush, which [is not published while the save goes on](spec-5.md). Other offices then get only the whole save (`TestCloseOfIdleHandleDoesNotPublishSaveThatContinues`, which failed before). The same office reads the half, as after any flush. The cost is that such a row reaches other offices after the flush timer.
- **No fix for the rest:** If no write follows, or the connection is lost, the gateway has received exactly the requests of a closed save, which P1, P3 and P4 require to become the current version (`TestCloseOfIdleHandlePublishesWritesThatNoneFollow`).
- **Tried and undone:** withdrawing the unpublished draft when the overwriting handle is lost. The script and the tests of `smb/files` for this case passed, but it takes back an answered CLOSE: the row of `exec 7>log; echo row >>log` would be only a cut-off save.
