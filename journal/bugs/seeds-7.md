# seeds-7: after a split, an office showed one directory's files in another

- **Found by** pair seed 50000960, and then shown on real processes.
- **Symptom:** At that office only, and for good, a directory listed the files of another one, and new files went there. A delete would have removed the other directory's files.
- **Cause:** Both members held an unstored mkdir whose name another office had taken. The successor merged it into that directory, and kept the alias. The former primary had renamed it, so its recovery created the directory after all.
- **Fix:** An alias is void once the index has a directory with its ID (`getMergeTarget`). That also repairs an office that has such an alias.
- **Test:** `split_aliases_two_directories.py`.
- **Cost and limits:** One cached read of the index for each use of an alias. Files that both members held can end up in both directories.
- **Expected failure for what remains:** `pairs/split_leaves_file_in_two_directories.py`.
