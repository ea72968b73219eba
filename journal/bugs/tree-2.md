# tree-2: two offices' temporary directories merged

- **Found by:** a model tester of the directory tree.
- **Symptom:** One project got the other's drawing.
- **Cause:** Makes merged whatever their name.
- **Fix:** A directory with a temporary name, or in `TemporaryItems`, never merges. The later gets a conflict name, and its device still reaches it by the name that it chose, with no time limit (`vfs/temporary_directory.go`).
- **Remains:** Directories with ordinary names still merge, as promised, also if a program uses one for a single save.
- **Tests:** `TestRacingTemporaryDirectoriesStaySeparate` in `test/scenarios/directory_races_test.go`, `directories/temporary_directory_race_swaps_documents.py`.

## Directories with ordinary names

- **Fix:** If both sites create one file in a new directory, the device whose file lost the name cannot move the other's file or the directory elsewhere, for 5 minutes or until it reads that file (`vfs/merged_directory.go`).
- **Cost:** That move fails. The program's own file is the conflict copy.
- **Remains:** Files with different names share the directory, as for two users who mean to, and its rename takes both.
- **Tests:** `temporary_names.txt`, which failed without the fix. `directories/rename_of_merged_directory_takes_other_files.py` is an expected failure.

## A rename in place, and subdirectories

- **Fix:** Any rename of that directory is refused, also if the race was in a new subdirectory. The check reads one page of entries in all.
- **Cost:** A user who meant to share the directory cannot rename it for 5 minutes, or until they open or save that file.
- **Tests:** `temporary_names.txt` and `directories/rename_of_merged_directory_takes_other_file.py` failed without the fix.
