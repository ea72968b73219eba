# tree-12: a stale package save missed its load record

- **Found by:** a model tester of the directory tree.
- **Symptom:** A colleague's edit was replaced with no copy or notice after five saves, or if the stale device had created or renamed the package.
- **Cause:** The path table kept four directories for all devices, and got no entry from a rename. With no record, the verdict was dropped.
- **Fix:** Each device has its own entries too. A rename enters the new path of up to 1,024 entries' directories, and sends their records again. With no record, the replaced file gets a notice.
- **Cost:** Up to four more local records for each device and directory a day. Replacing unread files with their directory gives a notice each, as overwriting them does.
- **Tests:** `TestStalePackageSaveKeepsColleaguesEditInThePackage` in `test/scenarios/directory_races_test.go`, `directories/stale_package_save_misses_load_record.py`.
