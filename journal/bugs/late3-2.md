# late3-2: a grant to list a directory gave a revoked reader the files of a new subdirectory

- **Found by:** A model that tested the latest fixes.
- **Symptom:** The user read every file in a subdirectory that another office had created meanwhile. The fix of rights3-2 had reopened it for two requests.
- **Cause:** The restriction compared only the rights on the subdirectory itself, and not what it passes on.
- **Fix:** It also compares what children and grandchildren inherit. Cost: none measured.
- **Test:** `access/list_only_grant_reopens_new_subdirectory.py`, which the tester saw fail.
