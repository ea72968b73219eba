# core1-5: a snapshot undoes a delete, and prefetches nothing

- **Found by:** a model tester of the area `core1`.
- **Symptom:** After catching up from a snapshot, a deleted file stayed, and an outage served an old version of a file in use.
- **Cause:** A snapshot raised only a rescan event.
- **Fix:** For the delete, see [conflicts-12](conflicts-12.md). A snapshot also resumes the prefetches, as a start does.
- **Tests:** `test/regression/run.py core1-5`.
