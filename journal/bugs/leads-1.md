# leads-1: a stale edit of similar rows counted as the newer version

- **Found by:** A model tester of the other reports' leads.
- **Symptom:** Two offices deleted neighbouring rows of a CSV. The first deletion was undone, with no copy and no mark.
- **Cause:** A removed row can be aligned at several positions among similar rows. `CompareContents` checked 8 bytes around one of them.
- **Fix:** The whole range of equivalent positions must be intact, and the save may keep none of the removed bytes.
- **Test:** `TestStaleEditOfSimilarRowsIsNeverNewer`: 75 of its pairs of edits were wrong before, and none now.
- **Cost and limits:** An editor that reloads on a notification and then edits within that range gets a needless copy.
