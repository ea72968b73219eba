# core5-9: after a takeover, a save's backup file appeared before an earlier save (open)

- **Found by:** a model tester of the core, in a recorded history with pairs.
- **Symptom:** After a primary was killed, another office briefly showed a save's backup file before the earlier save of the document. One client's changes in a directory are to appear in order. No content was lost.
- **Cause:** Unknown.
- **Search:** `TestBackupAppearsAfterEarlierSavesDespiteACrash` saves two documents in five styles, cuts the power at a random step for up to 30 s, and compares another site's view with the writer's states every 20 ms.
  A takeover is such a recovery. No real pair was used, and none of these runs has a former primary that returns with its own journal.

| Runs | Out of order |
|---|---|
| One document, 480 fixed combinations of sizes, intervals and crash times | 0 |
| 600 seeds | 0 |
| The same on 9e351ba | 0 |
| 200 seeds in which the client has a new GUID after the crash | 12. Several have exactly the symptom |

- **Result:** A new GUID is another client, and no order holds between clients. That may not be the cause, since the recorder's client keeps its GUID.
- **Fix:** None. A backup could wait for another client's unstored save of its document, but the editors of a contested file would then wait for each other, as in [contested-files](../contested-files.md). That was not built.
