# tree4-7: a directory that was made again lost its name, unreported

- **Found by:** a model tester of the fix of [clients10-5](clients10-5.md).
- **Symptom:** One office changes a directory's ACL and saves in it. Another deletes it and makes it again, and gets a conflict name that `conflicts` does not list.
- **Cause:** The removal is void and retired, so `reportDisplacedMake` found none.
- **Fix:** The make's journal record says that it follows a pending removal. A conflict name is then reported, unless the site has renamed or deleted the new directory since. No cost was measured.
- **Limit:** If the removal was stored before the mkdir, the two directories count as two mkdirs, whose conflict name has no report.
- **Tests:** `TestRemadeDirectoryThatLosesItsNameToARevivedOneIsReported` and `directories/recreated_directory_loses_name_to_revived_one.py`, which both failed without the fix.
