# handles6-2: one pause of 1.5 s fails an uncached read on a slow link

- **Found by:** a tester (a model). The fix of [history5-10](history5-10.md) causes it; df049876 completes the read.
- **Cause:** `isLinkDown` counts the time in which content arrived towards its 4 s. A READ that needs that long then fails at the first second of silence.
- **Test:** `network/short_link_pause_fails_slow_read.py`.
- **Fix:** The link must have been silent for 2 s of the read in all. The script failed before.
- **Cost:** none measured; `outages/uncached_read_fails_late.py` still passes. A longer pause still fails such a read.
