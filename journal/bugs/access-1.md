# access-1: a handle changes the file that took its name

- **Found by:** a model tester of the area `access`.
- **Symptom:** A handle set the ACL of, renamed or deleted a private file that another office had moved to its name.
- **Cause:** See [conflicts-1](conflicts-1.md).
- **Fix:** The rename and the change of metadata fail with `OBJECT_NAME_NOT_FOUND`. The delete removes nothing, as after any remote rename.
- **Tests:** `TestHandleDoesNotReachFileThatTookItsName`, and `test/regression/run.py access-1`.
