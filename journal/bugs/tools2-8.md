# tools2-8: `import` opened a new key of a restricted, deleted directory

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After the restricted `hr` was deleted, eve made an open `hr` and renamed it. A new key under `hr/` went into her directory. A regression from the fix of operator2-2.
- **Cause:** The importer followed any later holder of the name. It also took the ACL of one that had been deleted again.
- **Fix:** It follows a renamed holder only if that grants nothing beyond the imported directory and the earlier holders. Otherwise the directory returns with the access that all of them grant.
- **Test:** `import_opens_key_in_renamed_replacement.py`.
- **Cost and limits:** A restored directory that was opened to more users and then renamed is not followed either.
