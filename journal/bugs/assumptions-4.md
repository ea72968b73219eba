# assumptions-4: damage to the index's log took the office back in time

- **Found by** the model tester of assumptions.
- **Cause:** Pebble takes a damaged or missing log for its end.
- **Fix:** The file `index-position` has the last applied position. An index below it is reported, and answers nothing until it has caught up. The file is not synced, so a power loss can leave a lower position.
- **Test:** `TestIndexThatLostItsLastWritesServesNothingInAnOutage`.
- **Cost:** One small write for each group of batches.
- **Second fix:** The file is now synced after each group of batches. That is one more sync for each group, after it is visible, and before it on a pair; the time was not measured.
  A power loss during that sync still hides the loss of that one group. Test: `TestIndexPositionSurvivesAPowerLoss`.
- **Third fix:** That sync now precedes the publication of the group, so no client has seen a group that the file lacks. Each change appears one sync later; the time was not measured.
  Test: `TestIndexPositionIsDurableBeforeItsBatchesAreVisible`.
