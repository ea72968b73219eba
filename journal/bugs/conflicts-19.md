# conflicts-19: racing extended attributes and directory streams are lost

- **Found by** the model tester of conflicts.
- **Cause:** Extended attributes merged as one value, and a directory's stream went to the last record in the feed.
- **Fix:** Extended attributes merge by name. A directory's stream carries the stamp of its write.
- **Test:** `TestRacingExtendedAttributesMergeByName` and `directories.txt`.
- **Cost:** Needs format version 3.
