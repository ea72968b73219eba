# K49: a rewritten stale lock file makes a needless copy (open)

- **Found by:** The desktop matrix.
- **Symptom:** An application crashes, overwrites its lock file at its next start, loads a colleague's version and saves. That version gets a copy.
- **Cause:** The requests equal those of a running application that refreshes its lock file beside a scanner.
- **Fix:** None. Renewing the lock at a rewrite was [measured earlier](../conflict-verdicts.md#what-each-rule-gains) and takes the copy from that application's user.
- **Test:** `test/regression/stale_saves/own_stale_lock_makes_needless_copy.py`, an expected failure.
