# tree-10: a stale package save deleted the members that a colleague had added

- **Found by:** a model tester of the directory tree.
- **Symptom:** The added member was in no file and no report.
- **Cause:** Only the names of the new directory were judged. The deletes of the old one counted as deliberate.
- **Fix:** The gateway records each rename and removal of a directory by its clients. A file that is deleted with a directory that has a successor is judged there, at its delete or when the successor takes the name (`vfs/replaced_member.go`). It gets a copy if the device had an earlier version of it or of the directory, and else a notice. A successor that is made by mkdir shows no earlier version of the directory, since users empty directories that way. A package's kept backup, such as `Plan~.pkg`, is judged at the save, because anyone's next save deletes it.
- **Cost:** One lookup for each ancestor in every delete. `rm -r` and `mkdir` of unread files give notices, at most 16 for a tree; the last stands for the rest.
- **Tests:** `TestStalePackageSaveKeepsColleaguesEditInThePackage` and `TestPackageSavesInTurnsMakeNoCopyOrNotice` in `test/scenarios/directory_races_test.go`, `directories/stale_package_save_deletes_new_member.py`.

## Members that were added in place

- **Fix:** A member that is newer than all of the device's records in a package gets a copy, also if the save deletes first and makes the directory again (`countAddedMember`).
- **Cost:** `rm -r` and `mkdir` of a directory with a name like `site.com` copy up to 15 files that colleagues have added. Further ones share a notice.
- **Limit:** A device whose records are still in another office gets a notice.
- **Test:** `TestStalePackageSaveKeepsColleaguesEditInThePackage` accepted a notice, and now demands the copy unless the editor has travelled. It failed without the fix.
- **Expected failure:** `directories/travellers_package_save_gives_added_member_no_copy.py`.
