# pairs7-5: a split discarded another office's edit that was merged into a draft

- **Found by:** a model tester, checking the fix of history6-4. That fix caused it; df049876 keeps the edit.
- **Symptom:** Both members of a split pair merged a state of one draft with another office's changes, and only the standby had the latest change. Afterwards that change was in no file, without a copy or report.
- **Cause:** A merged state has the draft's save ID plus 1, so two merged states were still 2^40 apart and counted as one series. The standby's became the base of the merge, and the primary's seemed to revert what it had never had.
- **Fix:** The IDs of a series are odd, and `namespace.ContinuesDraft` does not relate two even IDs. The ID of a merged state stays that of df049876.
- **Cost:** A merged state is no base of its successor, so such a split ends as at df049876 (pairs7-2).
- **Tests:** `TestMergedDraftIsNoBaseOfItsSuccessor`, `pairs/split_discards_edit_merged_into_draft.py`.
- **pairs7-7 (open, worse than df049876):** If a durable handle holds the file through the split and another office has edited it, the rolled-back page takes the name and that edit becomes the copy. Nothing is lost. It was not traced, and has no script.
