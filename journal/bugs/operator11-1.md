# operator11-1: a rolling upgrade made the indexes of old and new gateways differ

- **Found by:** a model tester of the operator's tools. A regression from the fix of admin-4.
- **Showed as:** after a colleague's rename and the author's next save, the `digest` check failed at every site.
- **Cause:** the rename recorded `Author.save_time`, which df049876 drops from some index rows.
- **Fix:** only a volume at format version 5 records it.
- **Cost:** until then, a conflict shows the time of the rename, as df049876 does.
- **Test:** `upgrade/rename_during_upgrade_diverges_index.py`, which failed before.
