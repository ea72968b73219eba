# conflicts-5, conflicts-16: the old path of a renamed directory

- **Found by:** A model tester of conflicts.
- **Symptom:** A mkdir of the old name failed or reached the renamed directory, and `rm -r` of it deleted that directory. The old path also ended when its former parent was removed.
- **Cause:** An alias served every operation, also as the last component, and any mkdir or delete admitted its client. Path resolution stopped at a removed parent.
- **Fix:** An old path serves only saves of files (`restrictOldPath`). A create or rename takes the name. The path cannot be listed and gets no mkdir, except under a temporary name. It removes a file only for a device that has used it or is saving beside it. A removed parent of an alias becomes an alias.
- **Test:** `test/scenarios/testdata/old_paths.txt`.
- **Cost and limits:** A copy of a tree into the old path fails at its next mkdir.
- **Regression:** a save that makes its backup directory failed (edits1-8). A device that used a file in the same directory before the rename may now make one.
- **Lookup by component (conflicts-16):** a removed parent was found only on the way to a longer path. It now exists, like any old path, for the clients that are admitted to it.
