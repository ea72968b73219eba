# operator8-5: a backup reported an import that did not run

- **Found by:** A model that tested the operator's tools.
- **Symptom:** A conflict copy of an imported file during a backup gave exit code 3.
- **Cause:** The check tested the head's site, which a conflict copy keeps.
- **Fix:** See [operator8-10](operator8-10.md).
- **Test:** `backup/backup_reports_import_that_did_not_run.py`.
