# core4-5: backups of a hexadecimal name make a needless copy

- **Found by:** a model tester of the area `core4`.
- **Symptom:** The only editor of `E2024001` saves by renaming it to its backup, and gets a copy of the version before its first save.
- **Cause:** The uploader holds a name that looks temporary, so a save can be renamed away before it is stored. The name then shows the tombstone of an earlier backup, against which the next save was judged.
- **Fix:** A device's own backup tombstone no longer counts once its record names a later version. That rename was judged when it was made.
- **Tests:** `test/regression/run.py core4-5`, and "backups of a document that is named like a temporary file make no copy" in `test/scenarios/testdata/kept_evidence.txt`.
