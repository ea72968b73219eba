# core4-2: an outage served a half-written temporary file as the document

- **Found by:** A model tester of the core.
- **Symptom:** A scanner read the start of `tmpk3x9_a1q.dwg`, which then replaced `plan.dwg`. An outage served that start as `plan.dwg`.
- **Cause:** The second fix of [links1-6](links1-6.md) took a source with the destination's extension for a document.
- **Fix:** That fix is undone, since a whole former file is the lesser error.
- **Test:** `outages/outage_serves_partial_file_with_same_extension.py`, and a case in `test/scenarios/testdata/fallback.txt`.
