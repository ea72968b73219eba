# commit-1: a batch of saves with deletes or renames was stored one file at a time

- **Found by** a model tester of the uploader.
- **Symptom:** With no fault, 120 to 300 saves by delete and rename in one directory took 65 to 86 s to appear, against 2 s at 9e351ba.
- **Cause:** The fix of [order-1](order-1.md) makes a removal's put wait until its client's earlier saves have won. If those saves share their puts with removals, or lie between two changes of one name, each file waits for the one before.
- **Fix:** In bulk, those two waits end when the removal is 10 s old. A removal still waits for earlier saves whose names have no pending removal, which costs one commit for all.
- **Options:** Skipping every wait in bulk takes 1.4 s instead of 11, but brings order-1 back for every bulk. Skipping only the interleaved saves left the puts of each group waiting for the group before.
- **Wrong guess:** That the next plan would notice the age. The waiting puts were woken one at a time, so each now has a timer.
- **Cost:** Such a batch takes 11 to 13 s on a virtual clock. After those 10 s, or after an outage, a removal in bulk can appear before an earlier save that loses a race. Nothing is lost by that.
- **Tests:** `TestBatchOfSavesAndRemovalsAppearsWithin30Seconds`, with eight styles, and three scripts in `uploads`.
