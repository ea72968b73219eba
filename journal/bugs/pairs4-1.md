# pairs4-1: after a recovery, a forced member let a stale save replace an edit with no copy

- **Found by** a model tester of the fixes of [pairs-1](pairs-1.md). The variant with a lost index was found while fixing it.
- **Symptom:** A device loaded a file at the isolated primary and saved it at the forced member, over another office's edit. That edit was then only in history.
- **Cause:** The member recorded its feed position when it began to serve, after its recovery had applied the edit, and recorded none if its index was behind or lost.
  Besides, the save's own pending delete hid the position at which the edit had arrived.
- **Fix:** It records the position before it applies any batch without its peer, in a recovery too (`recordAlonePosition`). An index that is behind gives its own, lower position.
  A version whose position is hidden counts as having arrived later.
- **Tests:** `force_after_recovery_ignores_load.py`, `force_with_lost_index_ignores_load.py`.
- **Cost:** A member that has lost its index guards every version while its peer is silent, and any member does against a save that first deletes or renames a file that the device has not loaded. A recovery writes `pair-state` once more.
