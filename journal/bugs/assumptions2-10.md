# assumptions2-10: migrate failed users' exclusive opens at the old server

- **Found by:** A model that tested the product's assumptions.
- **Symptom:** A save at the source got a sharing violation while its file was being copied.
- **Cause:** Any open handle conflicts with an exclusive open, unless the server can ask for it to be closed.
- **Fix:** Source files are opened with a lease. A break ends the read, and the file is tried again. Cost: a file that is opened exclusively during each of three attempts is a problem of that run.
  The break is noticed at the next read, so the user's open waits while the gateway stalls.
- **Test:** `migration/migration_fails_saves_at_source.py`, which fails at df049876.
