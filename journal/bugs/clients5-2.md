# clients5-2: a stale save beside any unflushed write gets no copy

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** While another device has 16 unflushed bytes in the file, a stale editor's whole save in place replaces a colleague's version with no copy and no report.
- **Cause:** `buildsOnSharedWrites` in `vfs/load.go` returns true for `hasOtherDeviceWritten`, although the save has read nothing and keeps no byte.
- **Fix:** Beside such writes, a handle that itself rewrites over half of the file must have read it, or is judged by its device's load record.
- **Test:** `test/regression/run.py clients5-2`.
- **Remains:** If the other device commits the writes of both before the stale editor closes, it counts as their author.
- **Expected failure:** `test/regression/stale_saves/stale_save_committed_by_viewer_gets_no_copy.py`.
