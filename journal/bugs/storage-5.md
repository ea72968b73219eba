# storage-5: a renamed imported file was unreadable in an outage

- **Found by:** A model tester of storage.
- **Symptom:** Every byte was cached, but reads failed once the file had been renamed or moved, at this site or another.
- **Cause:** After the rename the content is in an entry object, and only that object's manifest led to the cached blocks. Nothing cached it.
- **Fix:** A gateway that stores such content, or learns of its rename, derives the manifest and caches it (`KeepAdoptedManifest`).
- **Test:** `test/regression/import/renamed_import_unreadable_in_outage.py`.
- **Cost:** One small cache item for each such file.
