# history9-4: a rewrite on a corrupt pack was lost if its check was slow

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** A drained save stayed unreadable, if the cache did not keep it or the office was then closed.
- **Cause:** Since [history8-1](history8-1.md) the save is stored after 5 s, and the journal's bytes were then dropped.
- **Fix:** An overdue check keeps those bytes, and repairs the packs from them. `drain` waits for it.
- **Cost:** The journal keeps such a save, and `drain` waits, for as long as the check takes.
- **Tests:** `damage/slow_check_loses_rewrite_beyond_cache.py`, which the tester saw fail, also with `--close-office`.

## Across a restart

- **Fix:** A journal record lists the chunks of an overdue check, and keeps the save's bytes. The next process, or a pair's successor, verifies and repairs their packs (`cache/overdue_check.go`).
- **Cost:** About 80 bytes of the journal for each chunk. A resumed check downloads the packs even if a relay is there. With a full disk there is no record, and df049876 ignores it.
- **Test:** `TestSlowCheckOfRewrittenChunksSurvivesARestart`, which failed without the fix. It replaces the script that ran it as an expected failure.
