# operator6-2: the import of a rolled-back key erased the times of its history

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A key's newest version was deleted, and its first imported again. `restore --delete-newer` to the first import deleted the file.
- **Cause:** The save ID derives from the object's version, so history joined both imports under the later time.
- **Fix:** History tells imports apart by their save time too.
- **Test:** `restore/restore_deletes_rolled_back_import.py`.
