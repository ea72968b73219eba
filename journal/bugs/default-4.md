# default-4: a log makes millions of versions of one key

- **Found by:** a model reviewer of client behavior.
- **Symptom:** A file that is opened, appended to and closed twice a second made 113 versions a minute.
- **Fix:** After a burst of 8, such a close stays a durable draft for up to 10 s. See [the entry](../open-file-executor.md#when-other-offices-see-an-open-file).
- **Test:** `test/scenarios/testdata/open_files.txt`.
- **Expected failure for what remains:** `databases_and_logs/flushed_open_log_makes_many_versions.py`. A log that stays open and is flushed twice a second made 101 versions in 300 s of virtual time.
