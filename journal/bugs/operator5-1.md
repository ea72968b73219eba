# operator5-1: `restore --delete-newer` deletes a file that was moved in over another and then renamed

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `inbox/survey.dwg` replaced `tower/plan.dwg`, which was then renamed to `tower/site.dwg`. A restore of `tower` deletes it and exits with 0, so it is only in history. `--user` does the same.
- **Cause:** `FindOrigin` in `internal/filesystem/history/renames.go` returns the replaced file's version under the former name. It does not follow the newer arrival at that name.
- **Fix:** The search goes on through the renames that are newer than the version it has found, and prefers their origin.
- **Cost:** One more timeline is read for each such rename, which includes saves by temporary file.
- **Test:** `restore_deletes_file_moved_through_replaced_name.py`.
