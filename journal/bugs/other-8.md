# other-8: a rename in an outage served another file under the new name

- **Found by:** Seed 8000086 of the simulation.
- **Symptom:** An uncached file had replaced a cached one, and was renamed in an outage. Its new name served the replaced file.
- **Cause:** A local rename carried the source's version served, whichever file that was.
- **Fix:** From format version 2 it must be the same file. Otherwise the read fails.
- **Test:** "a rename in an outage does not carry another file to the new name" in `test/scenarios/testdata/fallback.txt`.
