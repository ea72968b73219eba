# feed2-7: a restart ends the pack checks of a returning retired site (open)

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** A retired site reconnects, and restarts before its backlog is stored. It commits an entry that names collected packs, and `drain` succeeds. Other sites read the file only if that gateway is running and repairs it from its cache.
- **Cause:** The start of the checks of [operator1-19](operator1-19.md) is only in memory, while the list of uploaded chunks is durable.
- **Fix:** None tried, for lack of time. The start has to be durable, and reach a pair's standby, before the retirement is applied. Checking after every restart would add a read for each pack at every site.
- **Test:** `restart_ends_pack_checks.py`, expected to fail.
