# leads-17: a remote rmdir hides a flushed file

- **Found by:** a model tester of the area `leads`.
- **Symptom:** A new database and its directory vanished at their own site until the file was closed.
- **Cause:** Only pending versions kept a removed directory visible.
- **Fix:** The draft's timer holds its directory in the view.
- **Tests:** `TestScenarios/unchanged_data`, and `test/regression/run.py leads-17`.
- **Costs and limits:** The directory can be missing for the 1 s until the timer runs.

## The first second

- **Fix:** The flush's own transaction takes the hold, and the end of the draft releases it. That costs one lookup of the directory for each.
- **Test:** `unchanged_data.txt`, which failed without the fix.
