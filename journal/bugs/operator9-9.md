# operator9-9, operator9-10: a directory's grant opened removed imported content

- **Found by:** A model that tested the operator's tools and access control.
- **Symptom:** A new user read it under the name that it had before a rename (9), or if Everyone could list the directory before (10).
- **Cause:** The search for the version's replacement did not follow renames. An entry for Everyone counted although files did not inherit it.
- **Fix:** The search follows renames. The replacement records what the version inherited ([rights-6](rights-6.md)), and the reconstruction for df049876's counts only inheritable entries. Cost: none measured.
- **Test:** `access/grant_opens_renamed_import.py`, which failed without the fix.
