# saves5-1: a disconnect rolls back every user of a database with a separate lock file

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** When one user is cut off, the unflushed transactions of the others are undone under their open handles. Their later writes succeed, and their FLUSH and CLOSE fail. A regression from an attempt at [leads-9](leads-9.md).
- **Cause:** `withdrawUpdate` in `vfs/shared_update.go` recognizes a database only by a lock on the handle that writes. Access locks its `.laccdb` file.
- **Fix:** That change is undone, and the `database` case of `TestAbortUndoesUpdateBesideSecondWriter` again takes no lock.
- **Test:** `test/regression/run.py saves5-1`.
