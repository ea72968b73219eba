# K28: a large version was readable at another office only after over 30 s (partly fixed)

- **Found by:** the model that built the S3 client, with a file of 301 MB.
- **Symptom:** At 16 Mbit/s, an open 18 s after a version of 200 MiB was stored returned its first bytes at 42 s.
- **Cause:** An office that has the previous version cached makes an open wait up to 24 s for the whole new one, so that an outage leaves one of them readable. It also waited for a download that could not end in that time.
- **Fix:** After each 6 s, the open stops waiting if over 64 MiB are missing and the last rate would not fetch them in the time that is left. The first bytes now arrive at 24 s.
- **Test:** `open_waits_for_long_download.py`.
- **Cost:** Such a reader starts up to 18 s earlier, and an outage in those seconds now leaves them without the previous version too ([K27](K27.md)).
- **Still open:** A late open still waits for a download that ends within its 24 s, which can be past 30 s. At 8 Mbit/s the first bytes took 33 s, because the first 32 MiB of requests share the link. No fix was tried for either. The whole file takes as long as the link needs.
- **Expected failure for what remains:** `network/late_open_waits_for_download.py`. At 2 Mbit/s, an open 22 s after a save of 10 MB gave its first bytes at 40 s of virtual time.
- **Failed attempt:** The open stopped waiting after an attempt that had fetched 1 MiB and left more than that missing. The test still took 40 s: all requests of the fetch share its link, so none ends before the others. It was undone.
