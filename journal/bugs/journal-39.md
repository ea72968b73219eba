# journal-39: a lost disk takes the saves of an outage

- **Found by:** a model.
- **Showed as:** A save of an outage is gone with its gateway's disk, which had the only copy. The test, on the virtual clock, does not cover the list of unstored saves.
- **Fix:** none was tried.
- **Expected failure:** `damage/lost_disk_takes_saves_of_an_outage.py`.
