# restart2-5: a restart and a rename make a stale update mix two versions

- **Found by:** a tester (a model).
- **Showed as:** the update was applied to the colleague's shorter version, after a hole, instead of the loaded one. df049876 passes.
- **Cause:** only the content relates a renamed version to its source. The session's first base had local content, whose hash a new process did not know. So the rename counted as a save by another writer, beside which no update is rebased.
- **Fix:** `GetHash` reads the alias of recovered local content. A standby has no alias, so recovery makes one from the shown version with the same save ID, and a rename gives a first base the source's current content.
- **Limit:** an update is rebased only on a cached version, as without a restart.
- **Test:** `TestRenameAfterKillKeepsBaseOfStaleUpdate`, and `test/regression/run.py restart2-5`.
