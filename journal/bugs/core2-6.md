# core2-6: setting the clock back stops the uploader's timers

- **Found by** a model tester of the core. Deletes stayed unstored for as long as the step.
- **Cause:** The timer of a temporary file had a deadline without a monotonic reading. It was first in the tree, and every other timer waited behind it.
- **Fix:** That deadline derives from the current time too.
- **Test:** `feed/clock_step_stops_upload_timers.py`.
