# operator8-6: migrate exposed a link's target that was saved during the run

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Every user read the copy of a link into a closed directory, and the run exited with 0.
- **Cause:** A file ID that the search for targets had not seen was taken for no link.
- **Fix:** A run first records the ID of each source name, then searches, and copies a name only if it still has that ID. Any other is a problem, and the next run copies it. Cost: one more listing of a Unix source, and a hash in memory for each name.
- **Test:** `migration/link_exposes_target_saved_during_migration.py`.
