# edits1-2: the next save of a package deleted its conflict copy

- **Found by:** A model tester of the fixes for stale editors.
- **Symptom:** A stale editor saved a package twice, and the colleague's edit ended under no name.
- **Cause:** The copy was inside the directory that the application replaces.
- **Fix:** A directory that is renamed onto a vacated path gets the former one's unread conflict copies.
- **Test:** "a conflict copy outlasts the next swap of its directory" in `test/scenarios/testdata/replaced_directories.txt`.
- **Cost and limits:** A user who deletes the directory first deletes its copies too.

## a second save by recreation deleted the conflict copy

- **Found by:** a model tester of leads.
- **Cause:** Copies were carried only across a swap.
- **Fix:** A conflict copy that is deleted with its directory is made again in the successor. One that was deleted over 12 s before the directory gets a notice if it was unread. See [tree-10](tree-10.md).
- **Cost:** A copy outlasts `rm -r` and `mkdir`; deleting it by itself ends it.
- **Test:** `directories/second_package_save_deletes_conflict_copy.py`.
