# lead-19: a tag was lost in racing chains of renames

- **Found by:** a model tester, without a script. `TestRacingRenameChainsLoseNoTag` reproduced it in 1 of 7,000 seeds.
- **Symptom:** One site tags a file and renames it away and back. Another renames it, and puts a second file at its name. The tag was in no file.
- **Cause:** The tag counted as transferred, because the first site's intermediate name had it. The rename back then gave way as no edit.
- **Fix:** The transfer goes to this site's own destination first (`findStreamTarget`). No cost was measured.
- **Remains:** Racing renames of one file still leave it under both names. Their number was not measured.
- **Test:** `TestTagOfAFileThatIsRenamedBackFollowsARacingRename`, which failed in 10 of 10 runs without the fix.
- **Expected failure for what is open:** `renames/racing_rename_chains_duplicate_file.py`.

## Built and not kept

The site whose rename is stored second deletes its destination, if the other has the same document and bytes. The expected failure passed, but scenarios in `identity.txt` that require both names failed, and a user's new name disappears without a notice.
