# suspect-1: a restart undoes the delete of a recreated file

- **Found by:** A model tester of earlier leads.
- **Symptom:** The deleted data returned, and a closed named stream was lost.
- **Cause:** Recovery discarded the draft with the stream and undid the delete, although the handle was reclaimed.
- **Fix:** A branch whose handle goes on keeps its draft and its delete. No cost.
- **Test:** `TestRecreatedFileKeepsItsStreamThroughKill` and `test/regression/run.py suspect-1`.
