# saves9-10: the merged update of a lost locking writer is reverted

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** Another device read the update under a lock, and a new open then read the old bytes. A cut-off save has it.
- **Cause:** Only a session with writes of its own saves an abandoned update.
- **Fix:** A session records that its device has released every lock that guarded its writes. If another locking session has merged all of them, and they change at most half of the file, the end of the handle saves them.
- **Cost and limits:** None measured. An update that the lost device has continued, or that a restart has lost, is still saved only by the other device's next write.
- **Test:** `test/regression/run.py saves9-10`, which failed before, and `TestLostWriterSavesOnlyFinishedUpdateThatAnotherHasMerged`.
- **Built and undone:** Flushing such an update before its device's next change. That made a version of every turn, and published half of a locked record ([handles4-9](handles4-9.md)).
- **Expected failure:** `restarts/restart_reverts_merged_update_of_lost_writer.py`.
