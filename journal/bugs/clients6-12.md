# clients6-12: a write time that is set beside a colleague's unflushed write is lost

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** After SET_INFO and CLOSE succeed, the file has its old write time, permanently if the colleague is cut off.
- **Cause:** `setFileMetadata` in `vfs/file.go` defers the content times to any dirty working copy, whichever device sets them.
- **Fix:** If only other devices have unflushed writes, the time also goes to the last version and flush at once.
- **Tests:** `test/regression/run.py clients6-12`, and `TestWriteTimeSurvivesOtherDevicesAbort`.
