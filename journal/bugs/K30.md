# K30: a late reload makes a needless copy (open)

- **Found by:** The audit.
- **Symptom:** A user is served the previous version, loads the new one over 5 s later, and saves. The new one gets a copy.
- **Cause:** The requests equal those of a user who edits what was served while a scanner reads the new version. The gateway itself made that user stale.
- **Fix:** None. Counting the read was tried, and takes the copy from that user ("a scan does not hide that the gateway served the older version" in `evidence.txt`), and a needless copy is the lesser error. Content that shows the new version prevents it.
- **Test:** `test/regression/stale_saves/late_reload_makes_needless_copy.py`, an expected failure.
