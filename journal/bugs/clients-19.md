# clients-19: a locking reader reads two versions

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A read-only handle with any byte-range lock read half of each version across a colleague's overwrite.
- **Cause:** A lock joins the working copy, so that the readers of a database see its updates.
- **Partly fixed:** Emptying the file pins such handles to the last version until their next lock. A whole save in place, without truncation, is still visible to them: it cannot be told from a database's update, which a reader with one lasting lock must see.
- **Tests:** `TestLockingReaderKeepsVersionAcrossOverwrite`, and `test/regression/run.py clients-19`.
- **Costs and limits:** `test/regression/remaining/locking_reader_sees_save_in_place.py` shows what remains.
