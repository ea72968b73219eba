# clients3-13: a reader that followed one save mixes later ones

- **Found by:** a model tester of the area `clients3`.
- **Symptom:** A read-only handle that was opened on a new file, or beside its own computer's writer, read half of a colleague's later overwrite.
- **Cause:** Such a handle shares the working copy, and only handles that had joined it by a lock were pinned again.
- **Fix:** Another client's save pins all of them to the last version, except that a reader goes on following the appends of a writer that it was opened beside. If the writes that it has been reading are cut off, its reads fail.
- **Tests:** `TestReaderOfNewFileKeepsOneVersion`, and `test/regression/run.py clients3-13`.
