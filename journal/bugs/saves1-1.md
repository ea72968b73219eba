# saves1-1, saves1-8: a lock conflict fails the wrong save

- **Found by:** a model tester of the area `saves1`.
- **Symptom:** It discarded the lock holder's writes, a regression from [assumptions-2](assumptions-2.md). A refused first write still left a gap.
- **Cause:** The refusal marked the shared working copy, and only after a write.
- **Fix:** The server's refusals belong to the handle. They fail another client's save only during an overwrite. One that no write preceded counts if a write follows within 5 s.
- **Tests:** `TestLockConflictSparesWritesOfLockHolder`, `TestFlushWithoutWritesIgnoresOtherClientsRefusal`, `TestRefusedFirstWriteFailsOnlyItsOwnSave`, and `test/regression/run.py saves1-1 saves1-8`.
- **Costs and limits:** A program that goes on after a lock conflict, and never repeats that write, gets an error from FLUSH and CLOSE.
- **Later fix:** For saves1-8, a flush that lacks a write which a lock has refused reports the version that it replaces. An update that skips a locked record gets that notice too.
