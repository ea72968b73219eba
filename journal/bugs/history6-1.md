# history6-1: an outdated journal published a write that was rolled back

- **Found by:** a model tester, with recorded histories of a pair.
- **Symptom:** A standby was stopped, or a disk copied, during a transaction. When that journal was opened later, its flushed page replaced the stored rollback, or brought back the deleted file.
- **Cause:** A hidden draft never was a version, so no search found its save ID, and an edit wins against a rollback or a delete.
- **Fix:** Recovery, the rebuild and the uploader recognize a later state of the draft ([history6-4](history6-4.md)), and the draft then counts as no edit. Without one, a recovered draft (`FileChange.is_recovered_draft`) becomes a conflict copy if its own site has stored a later version that the journal lacks.
- **Cost:** That copy is needless if the writer deleted the open file, or if the gateway restarted during the transaction.
- **Tests:** `TestOldDiskDoesNotPublishAReplacedDraft`, `TestOldDiskKeepsADraftWithoutASuccessorAsACopy`, `pairs/outdated_member_*.py`, `pairs/restored_disk_publishes_rolled_back_write.py`.
