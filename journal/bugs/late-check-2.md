# late-check-2: a returning member drops the bytes of a late check

- **Found by:** a tester (a model).
- **Showed as:** after a split, a save over a corrupt pack was unreadable at every site.
- **Cause:** the former primary counted as drained once its changes were stored, and its journal was replaced before the check had repaired the pack.
- **Fix:** it also waits for its late checks. Cost: a check that [waits for an archived pack](late-check-1.md) keeps it from becoming the standby.
- **Test:** `pairs/returning_member_drops_late_check.py`.
