# bucket-7, leads-13: `import` published content without its file's ACL

- **Found by:** a model tester of the bucket tools, and one of open leads.
- **Symptom:** The conflict copy of a restricted file, and a file that returned after a delete or a rename, were open to the directory's users.
- **Cause:** The new version always took the directory's descriptor, unless it replaced a live head.
- **Fix:** It takes the file's last descriptor, following renames. An object of a new key gets what both the directory and the file at its name allow.
- **Tests:** `TestWrittenKeyKeepsThePermissionsOfItsFile`; `import_conflict_copy_acl.py`, `import_undoes_restriction.py`.
- **Cost and limits:** Once `gc` has collected the name, no record of its ACL is left, and the file inherits like a new one.
- **Still open:** that last case. `import_opens_collected_file.py` is an expected failure.
