# history6-5: after a split, half a transaction had the name

- **Found by:** a model tester, with recorded histories of a pair.
- **Symptom:** As [history6-4](history6-4.md), but the program committed. Its completed save became a conflict copy beside its own first flush.
- **Cause:** The two states of one draft counted as two edits, and a replayed save may not win against its own author.
- **Fix:** That of history6-4. The published draft is the base, so there is no conflict.
- **Tests:** `TestPublishedDraftGivesWayToItsSuccessor`, `pairs/split_makes_copy_of_completed_save.py`.
