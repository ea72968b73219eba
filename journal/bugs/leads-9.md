# leads-9: leaving without CLOSE publishes half an overwrite

- **Found by:** a model tester of the area `leads`.
- **Symptom:** LOGOFF, TREE_DISCONNECT, or a disconnect beside a second writer replaced the file with its first part.
- **Cause:** The first two closed handles, and an abort kept the writes if another handle had written.
- **Fix:** Both abort their handles. An aborted overwrite is always rolled back, and the other writers get an error. Their bytes are in the cut-off save.
- **Second fix:** Aborted or refused writes in place are undone beside another writer (`vfs/shared_update.go`): from the last flush, and from a log of the other writers' bytes that they replaced. Rolling everybody back was tried first, and failed the saves of uninvolved clients.
- **Tried and undone:** Rolling back all writers if one without locks has read the aborted writes failed uninvolved clients. Doing so only if it had written since rolled back a database that locks another file ([saves5-1](saves5-1.md)).
- **Tests:** `TestAbortUndoesUpdateBesideSecondWriter`, `TestTwoAbortsLeaveWritesOfThirdWriter`, `TestIrreversibleAbortFailsSecondWriter`, `TestOnlyCloseCompletesOverwrite`, and `test/regression/run.py leads-9`.
- **Costs and limits:** The writes stay where undoing them would damage a shared database or log: another writer has read them, appended behind them or set the size, or their handle has released a lock. Beyond 256 KiB of overlap, all writers are rolled back and get an error, unless one of them locks.
- **Still open:** `test/regression/interrupted_saves/aborted_update_stays_after_another_writer_reads.py` shows that limit, as an expected failure.
- **Built and undone:** Failing a writer without locks that has built on aborted writes from offset 0 over more than half of the file. It refused a connected colleague's append ([handles4-5](handles4-5.md)).
  With exactly half, as in the open script, it also failed the case `database` of `TestAbortUndoesUpdateBesideSecondWriter`, which sends the same requests.
