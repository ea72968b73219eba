# pairs-1: a split discarded load records

- **Found by** the model tester of pairs. A stale edit overwrote a colleague's with no copy.
- **Cause:** A recovery stored only pending changes, and the next session deleted the rest of the copy.
- **Fix:** `mayDiscardCopy` needs the primary's confirmation that it has merged the copy's state (`pair/merge.go`, `site/merge.go`). While the peer may be serving, a device without a record counts as stale. [pairs1-1](pairs1-1.md) has the limits of that.
- **Test:** `TestLoadAtTheIsolatedMemberCausesAConflictCopy`.
- **Cost:** A recovery sends all load records over the LAN. Nothing is merged if one member runs 3c69b17.
- **Remains:** A client that changes member while both serve is unguarded after `--force`, or 10 minutes into a split. `test/regression/remaining/forced_split_ignores_load.py` shows it.
