# saves4-4: a remote rename and a crash undo a stream's delete

- **Found by:** a model tester of the area `saves4`.
- **Symptom:** A stream was deleted while a colleague had it open. After another office's rename of the file and a kill, it was back.
- **Cause:** The pending delete was recorded under the name of the file, and not at all after the rename.
- **Fix:** The record has the file's metadata, by which recovery finds it under its current name. As before, a stream that has been written since stays.
- **Tests:** `TestRecoveryFinishesPendingStreamDeleteAfterRemoteRename`, and `test/regression/run.py saves4-4`.
