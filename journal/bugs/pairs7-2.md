# pairs7-2: a split undid the rollback of a file that another office had tagged

- **Found by:** a model tester, checking the fix of [history6-4](history6-4.md).
- **Symptom:** The uncommitted page was current everywhere, without a copy or report.
- **Cause:** The rollback added nothing to the tagged version, so the primary stored nothing. And the standby's state, merged with the tag, was related to no other.
- **Fix:** A draft that has had modified data always ends with a version, which may repeat the shown one (`repeatShown`). Merged states are related by their data IDs, and only for the data (`namespace.ReplacesDraftData`), so [pairs7-5](pairs7-5.md) stays fixed.
- **Cost:** One more version without an edit, if a flushed update is undone after another office has changed the file.
- **Tests:** `TestRollbackReplacesADraftThatWasPublishedOverARemoteChange`, `TestOldDiskDoesNotPublishADraftThatWasRolledBackAfterARemoteChange`, and `pairs/split_undoes_rollback_of_tagged_file.py`, which failed without the fix.
