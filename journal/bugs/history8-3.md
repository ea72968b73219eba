# history8-3: a listing waited for the download of every changed file

- **Found by:** a model tester. The fix of [history5-6](history5-6.md) caused it.
- **Showed as:** 50 s for 1,500 changed files at 50 Mbit/s, with no limit.
- **Cause:** each page of the listing had its own 24 s.
- **Fix:** the listings of a directory share 24 s in each minute. A first attempt gave them to each handle, and the next listing then waited again.
- **Cost:** the files that are listed after that are unreadable in an outage until their prefetch ends, which is [edits1-9](../../docs/known-issues.md).
- **Test:** `outages/listing_waits_for_download_of_directory.py`, which failed before.
