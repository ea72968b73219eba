# tree4-7: a directory that is made again loses its name, unreported (open)

- **Found by:** a model tester of the fix of [clients10-5](clients10-5.md).
- **Symptom:** One office changes a directory's ACL and saves in it. Another deletes it and makes it again, and gets a conflict name that `conflicts` does not list.
- **Cause:** By reading, the removal is void and retired, so `reportDisplacedMake` finds none. No fix was tried.
- **Test:** `directories/recreated_directory_loses_name_to_revived_one.py`, an expected failure.
