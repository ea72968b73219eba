# history6-4: a split undid an acknowledged rollback

- **Found by:** a model tester, with recorded histories of a pair.
- **Symptom:** A program flushed a page under an exclusive share mode or lock. The primary was then isolated, and the program rolled back and closed there. Every office ended with the uncommitted page, without a copy or report.
- **Cause:** The standby's takeover published the draft. The rollback equalled its base, so it counted as no edit. Nothing recorded that the stored head was an earlier state of the same draft.
- **Fix:** The states of one draft in one process have save IDs that are 2^40 apart (`namespace.DraftSeries`). If a pending save and a stored version belong to one series, the earlier is the base of the merge (`replica.FindSharedDraft`). The search of a replayed queue also finds that state in the history, so a colleague's edit of the published draft conflicts with the rollback.
  A restart begins a new series, since two members could otherwise continue the same one; the draft and its change list the earlier series (`earlier_series_ids`).
- **Cost:** Optional fields in the journal, and none in the bucket. Two unrelated versions of a name look related with a probability of 2^-40.
- **Remains:** The draft is visible until the primary returns. A rollback that df049876 has accepted has no such record, and still gives way.
- **Second fix:** The tombstone of a file that is deleted with its draft now lists that draft's series, so the published state does not bring the file back. It costs an optional field in the journal.
  `TestPublishedDraftGivesWayToTheDeleteOfItsWriter` failed without it.
- **Tests:** `TestPublishedDraftGivesWayToItsSuccessor`, `TestPublishedDraftGivesWayToTheRollbackOfAReclaimedHandle`, `pairs/split_replaces_completed_save_by_its_first_flush.py`, `pairs/split_undoes_locked_rollback.py`.
- **Third fix:** A new file leaves no tombstone, so the member [records its delete](pairs7-1.md#second-fix-the-former-primary-deletes-the-journal), at the cost given there.
  Tests: `TestPublishedNewFileGivesWayToTheDeleteOfItsWriter`, and `pairs/split_revives_deleted_new_file.py`, which failed before. A draft that is renamed or replaced during the split is not covered.
- **Expected failure:** `pairs/split_revives_replaced_new_file.py` shows a draft that is replaced while it is open. Four sequences with a rename, and a replacement after the close, left no extra file.
