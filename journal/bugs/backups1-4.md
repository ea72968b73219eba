# backups1-4: the fix of operator-7 still left moved files without a name

- **Found by** a model tester of the fixes to `restore`, on real processes.
- **Symptom.** The old path was skipped and the new one deleted, or the file had been moved over another, which was restored.
- **Cause.** `checkOrigin` assumed that an origin within the path is restored, and ran only before deletes.
- **Fix.** It evaluates the origin's own restore, also along a chain of moves, and with `--user` it runs before replacements too.
- **Test.** `TestRestoreKeepsAMovedFileWhoseOldNameIsTaken`, and the regression script.
