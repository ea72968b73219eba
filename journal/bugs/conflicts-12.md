# conflicts-12, clients-13: a tag or a directory merge undoes a delete

- **Found by:** model testers of the areas `conflicts`, `clients`.
- **Symptom:** A deleted file that was still open stayed. A merge also ended every durable handle of the office.
- **Cause:** Every modification or rescan event counted as new content, and a merge sent a rescan of the volume.
- **Fix:** Only `Event.HasNewData` cancels a delete. It compares the shown data with what the node has seen. A merge or a snapshot sends one event for each open file that changed.
- **Tests:** `TestPendingDeleteSurvivesChangeWithoutNewData`, and `test/regression/run.py conflicts-12 clients-13`.
