# history9-4: a rewrite on a corrupt pack was lost if its check was slow

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** A drained save stayed unreadable, if the cache did not keep it or the office was then closed.
- **Cause:** Since [history8-1](history8-1.md) the save is stored after 5 s, and the journal's bytes were then dropped.
- **Fix:** An overdue check keeps those bytes, and repairs the packs from them. `drain` waits for it.
- **Cost:** The journal keeps such a save, and `drain` waits, for as long as the check takes.
- **Remains:** A restart during the check still ends it.
- **Tests:** `damage/slow_check_loses_rewrite_beyond_cache.py`, which the tester saw fail, also with `--close-office`.
- **Expected failure:** `damage/restart_ends_slow_check_of_rewrite.py` shows what remains.
