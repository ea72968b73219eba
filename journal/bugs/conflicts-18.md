# conflicts-18: a change of attributes or a tag undoes a rename of case or a write time

- **Found by** the model tester of conflicts.
- **Cause:** A change of metadata and a write of a named stream carried the spelling and times of their base, and the last one applied. In the other order, the tag's new save ID made the rename void.
- **Fix:** Such a change names the fields that it leaves alone (`namespace/unchanged_fields.go`), and the others apply to any version with the same data.
- **Test:** `merge.txt`, `renames/attribute_change_undoes_rename.py`.
- **links3-6:** A model tester showed that the merge of two tags still took the remote spelling. It now keeps a local rename of case.
- **Cost:** It changes the apply function, so it needs format version 3.
