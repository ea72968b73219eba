# history8-1: a rewrite of a large file with a small change took minutes to appear

- **Found by:** a model tester. The fix of [journal-40](journal-40.md) caused it.
- **Showed as:** 43 s for 100 MiB at 20 Mbit/s without a relay, and 147 s for 300 MiB on a slow store. The next save of that client waited too.
- **Cause:** the save waited for a check of every chunk that it reused, and a relay's timeout counted as damage.
- **Fix:** it waits 5 s. The check then goes on, and reports damage, which the site repairs from its cache. Later saves do not repeat a check that is still running.
- **Cost:** for such a file, a damaged pack makes the new version unreadable elsewhere until that repair, and a restart in between loses the check. Without a relay the download remains.
- **Test:** `TestSlowCheckOfRewrittenChunksEndsInARepair` and `uploads/rewrite_waits_for_download_of_whole_file.py`, which failed before.
