# clients5-1: a later save replaces the conflict copy of an unrelated edit

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** Bob's first edit is a conflict copy. He opens Alice's flushed save for writing before it is a version, and edits that. At the next collision his second edit replaces the copy of the first. Her save also gets a needless copy. This is the symptom of [check-3](check-3.md), with no fault.
- **Cause:** `countRead` in `vfs/load.go` credits a writable handle's read of another device's draft to the base of the working copy. So it is no load, and the line of edits goes on.
- **Fix:** Any read of another device's writes that are no version yet ends the reader's line of edits.
- **Test:** `test/regression/run.py clients5-1`.
- **Remains:** The needless copy of her save. Counting the read as a load would write and sync a record for each transaction of a shared database.
- **Expected failure:** `test/regression/stale_saves/edit_of_flushed_save_makes_needless_copy.py`.
- **Final fix:** Each device has its own [write session](../write-sessions.md), which builds on a draft that the device has loaded.
