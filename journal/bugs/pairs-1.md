# pairs-1: a split discarded load records

- **Found by** the model tester of pairs. A stale edit overwrote a colleague's with no copy.
- **Cause:** A recovery stored only pending changes, and the next session deleted the rest of the copy.
- **Fix:** `mayDiscardCopy` needs the primary's confirmation that it has merged the copy's state (`pair/merge.go`, `site/merge.go`). While the peer may be serving, a device without a record counts as stale. [pairs1-1](pairs1-1.md) has the limits of that.
- **Test:** `TestLoadAtTheIsolatedMemberCausesAConflictCopy`.
- **Cost:** A recovery sends all load records over the LAN. Nothing is merged if one member runs 3c69b17.
- **Second fix:** The guard ended after 10 minutes, and `--force` had none. The peer can only have served something older than a version that was saved after the takeover. So the member
  keeps that time (`split_time`), and until the states are merged a user without a record counts as stale for those versions. Test: `test/regression/pairs/forced_split_ignores_load.py`.
- **Its cost:** While a silent peer stays away, for at most 30 days, replacing such a version unread makes one copy for each user and file.
- **Third fix:** The former primary had no guard, and a version that another office stored long after its save counted as older than the takeover. Each member now records the time and the feed position
  from which it serves alone, and guards the later versions for as long as its peer is silent. Tests: `former_primary_ignores_load.py` and `split_ignores_late_version.py`.
- **Its cost:** The copies of the second fix now also occur while a standby is silent, but not while its machine refuses connections. A takeover writes `pair-state` once more.
- **Fourth fix:** That guard spared a device if another device of its account had loaded the current version, although the manual does not. It now covers it. Test: `second_device_after_force_ignores_load.py`. See also [pairs4-1](pairs4-1.md).
- **Its cost:** While a peer is silent, a change of client GUID between the load and the save of a guarded version makes a needless copy. [seeds-2](seeds-2.md) shows that no rule gets both right.
- **Fifth fix:** The isolated peer can serve an older version than it lists, but only the one that the office had served last. The name's state now keeps that one's ID from the split on, and any other version is guarded. Test: `split_ignores_load_of_previous_version.py`, which failed before.
- **Its cost:** While the peer is silent, an unread replacement makes a copy if the file had changed since the office last opened it. Other files are spared, as [pairs1-2](pairs1-1.md) demands.
