# pairs-1: a split discarded load records

- **Found by** the model tester of pairs. A stale edit overwrote a colleague's with no copy.
- **Cause:** A recovery stored only pending changes, and the next session deleted the rest of the copy.
- **Fix:** `mayDiscardCopy` needs the primary's confirmation that it has merged the copy's state (`pair/merge.go`, `site/merge.go`). While the peer may be serving, a device without a record counts as stale. [pairs1-1](pairs1-1.md) has the limits of that.
- **Test:** `TestLoadAtTheIsolatedMemberCausesAConflictCopy`.
- **Cost:** A recovery sends all load records over the LAN. Nothing is merged if one member runs 3c69b17.
- **Second fix:** The guard ended after 10 minutes, and `--force` had none. The peer can only have served something older than a version that was saved after the takeover. So the member
  keeps that time (`split_time`), and until the states are merged a user without a record counts as stale for those versions. Test: `test/regression/remaining/forced_split_ignores_load.py`.
- **Its cost:** While a silent peer stays away, for at most 30 days, replacing such a version unread makes one copy for each user and file.
- **Remains:** A client that moves to the old primary, which knows of no takeover, and a version that reaches the store long after its save. The replaced version is then [reported](K16.md).
