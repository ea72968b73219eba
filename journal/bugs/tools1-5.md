# tools1-5, tools1-6: `import` missed later restrictions of a removed file

- **Found by:** a model tester of the import fixes.
- **Symptom:** New content ignored a revocation on its directory, or the ACL of a file that had been renamed twice.
- **Cause:** The fix of [leads-13](bucket-7.md) replaced the inherited descriptor, a removed directory returned with its old one, and the search stopped at a reused name.
- **Fix:** A returning file or directory gets only what its parent allows too. The search reads the tombstones of a reused name.
- **Tests:** `TestWrittenKeyOfARemovedFileRespectsLaterRestrictions`; `import_undoes_revocation.py`, `import_opens_twice_moved_file.py`.
- **Cost and limits:** A returning file loses the rights that exceeded those of a directory with its own ACL.
