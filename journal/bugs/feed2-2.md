# feed2-2: throttled packs delayed other large saves

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** With 503 on `packs/` only, a 200 KiB save took 26 s to over 60 s. A regression from [assumptions-13](assumptions-13.md).
- **Cause:** All large puts shared one backoff, but S3 throttles by prefix.
- **Fix:** `GuardPuts` keeps a backoff for each top-level prefix of the volume.
- **Test:** `throttled_packs_delay_other_saves.py`.
