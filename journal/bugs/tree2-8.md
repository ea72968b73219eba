# tree2-8: a device's temporary directory hid another office's

- **Found by:** a model tester of the directory fixes, which had caused it.
- **Cause:** The requested name and the conflict name both led to the device's own directory.
- **Fix:** That device's listings show its own directory under the requested name, and the other under a conflict name with the other site. That name opens it, and the paths of the device's handles use it, because the SMB server checks access by those (`vfs/temporary_directory.go`).
- **Remains:** That device gets no change notifications for the other directory.
- **Tests:** `TestDeviceReachesEachRacingTemporaryDirectoryOnce` in `test/scenarios/directory_repairs_test.go`, `directories/temporary_directory_hides_other_offices_directory.py`.

## Change notifications

- **Fix:** A watcher is registered under its directory's stored path too. That costs one more lookup for each.
- **Test:** `directories/watcher_misses_other_offices_temporary_directory.py`.
