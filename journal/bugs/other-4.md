# other-4: opposite resolutions of one conflict both succeeded

- **Found by:** a model tester.
- **Symptom:** `--keep original` at one gateway and `--keep copy` at another both exited with 0, and the first was undone with no report.
- **Cause:** A resolution is an ordinary pending change. A delete of the copy and a rename of it do not collide.
- **Fix:** A gateway first records its choice in `resolutions/<conflict ID>` by conditional put, and refuses a choice that differs from another site's. Saving the original again, so that the two would collide, was rejected: it would also collide with a user's edit.
- **Test:** `opposite_resolutions_both_succeed.py`, and `opposite_resolutions_race.py` without an outage.
- **Cost and limits:** `conflicts resolve` needs the store, and leaves one small object. A gateway of an earlier release does not check.
