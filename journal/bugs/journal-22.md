# journal-22: a copy job that skips offline files omitted every uncached file

- **Found by:** a model that read the manual.
- **Showed as:** a job such as `robocopy /XA:O` succeeded without the files that its office had not cached.
- **Cause:** listings marked them offline, to keep Explorer from reading them for thumbnails.
- **Fix:** no file has that attribute. A listing for a backup cannot be told from one for Explorer, so the mechanism is gone.
- **Cost:** a thumbnail view downloads its files again, as with 9e351ba. No Windows client was run.
- **Test:** `TestUncachedFilesAreNotOffline` and `administration/copy_job_that_skips_offline_files_omits_them.py`, which failed before. `TestEvictedContentIsOfflineAgain` went with the mechanism.
