# operator10-5: an export lacked the flushed saves of an open file

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `drain` and `export` exited with 0.
- **Cause:** such a save is stored as a draft, which no list of unstored changes has.
- **Fix:** `export` lists the drafts, and each that is newer than its file is a problem with exit code 3.
- **Cost:** one listing, and one read for each draft key.
- **Test:** `export/export_after_drain_omits_flushed_save.py`, which failed before.
