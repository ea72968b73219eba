# operator5-5: `restore --delete-newer` deletes a file that was moved in twice and replaced a renamed file

- **Found by:** a model tester of the operator's tools, with random moves after the fix of operator5-1.
- **Symptom:** `tower/draft.dwg` became `tower/plan.dwg`. `inbox/survey.dwg` was moved to `tower` and then replaced it. A restore of `tower` deletes it and exits with 0, so it is only in history.
- **Cause:** `FindOrigin` in `internal/filesystem/history/renames.go` searches breadth first. It finds the replaced file's origin before it has followed the newer arrival to its end, and then drops the rest of its queue.
- **Fix:** The search is depth first, from the newest rename.
- **Test:** `restore_deletes_file_that_replaced_moved_file.py`.
