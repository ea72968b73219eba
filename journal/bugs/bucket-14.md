# bucket-14: `gc` deleted the packs of a file whose entry object was lost

- **Found by:** a model tester of the bucket tools.
- **Symptom:** A file that a gateway could have repaired was lost for good.
- **Cause:** A pack that no listed entry object named was taken for unused.
- **Fix:** After the scan, each live file of the index must have been listed at its generation, or its manifest must be readable. Otherwise no pack is deleted.
- **Tests:** `TestMissingEntryObjectOfALiveFileKeepsEveryPack`; `gc_deletes_packs_of_lost_entry.py`.
- **Cost and limits:** One lost entry object stops the collection of packs until the file is repaired, replaced or deleted. One more row on disk per name.
