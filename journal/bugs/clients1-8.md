# clients1-8: an idle write handle hides newer versions

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** New read-only opens with its lease key got the old version.
- **Cause:** They joined its working copy, so that one cache would not hold two versions.
- **Fix:** They do not if that handle is outdated, has not written and has no caching. A new file at the name has its own node.
- **Tests:** `TestIdleWriteHandleDoesNotHideRemoteSave`, and `test/regression/run.py clients1-8`.
