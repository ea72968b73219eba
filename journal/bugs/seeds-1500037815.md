# seeds-1500037815: a file that two offices rename alike is lost when one renames it back

- **Found by:** `simulate --extended --seed 1500037815 --count 1` at bc2e4f3b.
- **Showed as:** Two offices rename `a` to `c`. One stores its `c` over the other's, and renames it back before it has attempted the tombstone of `a`. The other saves a new `a` as the same document. The renamed file's content is then under no name, and has no conflict copy.
- **Cause:** `FindUndoneRename` (1605b700, for [conflicts-11](conflicts-11.md)) takes the queue of `a` for no edit, so it gives way. That assumes that the other office's save replaced the file, but that office had moved it to `c`, which the rename back deletes.
- **Releases:** In 18 directed cases, df049876 always kept both contents, and bc2e4f3b lost one in 12.
- **Fix:** That rule is undone, with its three scenarios.
- **Cost:** A rename away and back displaces a racing save into a conflict copy again, as in df049876.
- **Test:** `renames/rename_back_after_equal_renames_loses_file.py`, which failed before.

