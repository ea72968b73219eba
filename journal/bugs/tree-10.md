# tree-10: a stale package save deleted the members that a colleague had added

- **Found by:** a model tester of the directory tree.
- **Symptom:** The added member was in no file and no report.
- **Cause:** Only the names of the new directory were judged. The deletes of the old one counted as deliberate.
- **Fix:** The gateway records each rename and removal of a directory by its clients. A file that is deleted with a directory that has a successor is judged there, at its delete or when the successor takes the name (`vfs/replaced_member.go`). It gets a copy if the device had an earlier version of it or of the directory, and else a notice. A delete followed by a mkdir gets notices only, since users empty directories that way.
- **Cost:** One lookup for each ancestor in every delete. `rm -r` and `mkdir` of unread files give notices: at most 16 if the device has never used the directory.
- **Tests:** `TestStalePackageSaveKeepsColleaguesEditInThePackage` and `TestPackageSavesInTurnsMakeNoCopyOrNotice` in `test/scenarios/directory_races_test.go`, `directories/stale_package_save_deletes_new_member.py`.
