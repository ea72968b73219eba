# tree-11: a traveller's stale package save was never reviewed

- **Found by:** a model tester of the directory tree.
- **Symptom:** A save in an office that lacked the device's load records left no copy or notice.
- **Cause:** A file of a replaced directory got a review only for a deferred comparison.
- **Fix:** It gets a notice and a review like any save. The review keeps the path's hashes, and puts its copy in the directory that has the path by then.
- **Remains:** A member that the save lacks gets the notice only.
- **Tests:** `TestStalePackageSaveKeepsColleaguesEditInThePackage` in `test/scenarios/directory_races_test.go`, `directories/travellers_package_save_loses_edit.py`.
