# core2-2: a fast clock prevented the copy for a replaced directory

- **Found by:** A model tester of the core.
- **Symptom:** A stale user deleted and recreated a directory. The edit of an office whose clock was 2 hours ahead got no copy.
- **Cause:** A change's time is raised above its predecessor's, so the delete seemed to come long after the directory's removal.
- **Fix:** A raised time does not date a delete, and a local save is dated by the local clock.
- **Test:** `test/regression/feed/fast_clock_disables_conflict_copy.py`.
