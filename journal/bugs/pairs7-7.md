# pairs7-7: a rolled-back page took the name from another office's edit

- **Found by:** a model tester of pairs. df049876 did not have it.
- **Symptom:** A pair split during a flushed transaction, while another device held a durable handle of the file. The page that was rolled back got the name, and the other office's later edit became the conflict copy.
- **Cause:** The durable handle continued the branch, so the draft of the lost writer was published like that of a live one. Recovery's rule, that a later edit keeps the name, was skipped.
- **Fix:** Recovery notes such drafts, and their publication applies that rule (`isDraftReplaced`).
- **Cost:** None measured. The page remains as a conflict copy, as at df049876.
- **Test:** `pairs/split_gives_name_to_rolled_back_page.py`, which failed without the fix and passes at df049876.
