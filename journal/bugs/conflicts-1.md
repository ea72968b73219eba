# conflicts-1: an open handle joins the next file of its old name

- **Found by:** a model tester of the area `conflicts`.
- **Symptom:** After another office renamed an open file, a colleague created and deleted a file of the old name. The handle's acknowledged save was then discarded.
- **Cause:** A node was a name, so both files shared it, with its share modes, renames and deletes.
- **Fix:** A node belongs to one document (`vfs/document.go`), and a name can have several. `lookup` shows a node only its own document, and a create always makes a node. A save still goes to the handle's name, where it collides like any outdated save and breaks the other file's leases.
- **Tests:** `TestSaveSurvivesDeleteOfNextFileAtOldName`, `TestSaveAtOldNameBreaksLeaseOfOtherFile`, and `test/regression/run.py conflicts-1`.
- **Costs and limits:** Share modes and locks of the old file do not hold against the new one. Another office's save by delete and create makes a new file in this sense, as does a save by temporary file at a gateway of format version 1.
