# bucket-19: a lost entry object hid all earlier versions

- **Found by:** a model tester of the bucket tools.
- **Symptom:** `versions` and `restore` did not offer an intact version.
- **Cause:** History listed only the versions after the indexed version ID. An object of 0 bytes was an I/O error.
- **Fix:** If that ID is missing, history takes the versions up to the indexed generation. An empty object is corrupt, and is skipped.
- **Tests:** `TestEarlierVersionOfADamagedFileIsOffered`; `lost_entry_hides_history.py`.
