# core6-7: two renames to one archive name lose an edit if a new file follows by temporary file

- **Found by:** A model tester of the core.
- **Symptom:** Two offices each edit `hours.xlsx`, rename it to `hours week 12.xlsx`, and save a new `hours.xlsx` by temporary file. The earlier edit is only in history.
- **Cause:** The new file continues the document, so `AreRacingBackups` in `conflict` takes both archives for backups, and `classifyBackup` finds the loser redundant although its successor does not build on it. This is a remainder of [conflicts-2](conflicts-2.md).
- **Fix:** An application uses its backup name at each save. So an unlisted name counts as a backup in a race only if it had other data before at one of the two sites (`planConflict`). The head's entry object shows that for the other site.
- **Test:** `holders.txt`, `renames/racing_archive_renames_lose_edit.py`.
- **Cost:** If both sites use such a name for the first time, with different contents, a true backup gets a copy.
- **Closed by [one verdict](../one-verdict.md):** The earlier data must have been renamed from the same file at the same site. An archive that is reused in that way still gets no copy, but a notice.
- **Tried:** A copy for every unlisted backup name keeps both edits, but fails three scenarios in `verdicts.txt` and `holders.txt` that forbid copies of true backups. Those send the same requests. Expected failure: `reused_archive_name_gets_no_copy.py`.
