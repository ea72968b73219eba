# clients-19: a locking reader reads two versions

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A read-only handle with any byte-range lock read half of each version across a colleague's overwrite.
- **Cause:** A lock joins the working copy, so that the readers of a database see its updates.
- **Fix:** Emptying the file pins such handles to the last version, at first only until their next lock.
- **Second fix:** So does a save in place by a client that has taken no exclusive lock on the file. The writers of a database whose readers lock do take one.
- **Changed demand:** Both tests first required that the reader's next lock moves it to the unlocked save. [history5-5](history5-5.md) showed that a reader which locks each part then gets half of each version.
  A handle that has returned bytes never returns another version's unless both sides lock. So since dee0d7fc the tests require the old version after that lock, and a new open gets the save.
- **Tests:** `TestLockingReaderSeesOnlyUpdatesOfLockingWriter`, `TestLockingReaderKeepsVersionAcrossOverwrite`, and `test/regression/run.py clients-19`.
- **Costs and limits:** A whole save in place by a client that locks is a database's update to the gateway, and a reader with a lasting lock sees it.
- **Still open:** `test/regression/open_files/locking_reader_mixes_locked_save_in_place.py` shows that limit, as an expected failure.
- **Later fix:** That script now passes, since [a sequential read ends in its version](../superseded-reads.md). That page has the cost, and what remains.
