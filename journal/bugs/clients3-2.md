# clients3-2: a grant is lost during someone else's overwrite

- **Found by:** a model tester of the area `clients3`.
- **Symptom:** An administrator's grant or tag was gone after the writer's close or disconnect. A regression from [access-24](access-24.md).
- **Cause:** Everybody's changes waited for the overwrite, and only handles with a working copy saw them.
- **Fix:** Only the overwriting device's changes wait, and all of its handles for metadata see them. Another device's apply at once, and its attributes and tags are merged into those that wait.
- **Tests:** `test/regression/run.py clients3-2`.
- **Costs and limits:** Another device's ACL opens the last version to those whom it grants, and replaces an ACL that waits. Of two overlapping overwrites, only the later one's metadata waits.
