# clients3-3: a cut-off overwrite leaves its attributes

- **Found by:** a model tester of the area `clients3`.
- **Symptom:** The last version became read-only and hidden, so the retry was refused.
- **Cause:** Attributes did not wait for the new data, as extended attributes do.
- **Fix:** They do, unless only the archive attribute changes.
- **Tests:** `test/regression/run.py clients3-3`.
- **Costs and limits:** Listings give the old attributes until the flush or close.
