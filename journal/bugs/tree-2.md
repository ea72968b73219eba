# tree-2: two offices' temporary directories merged

- **Found by:** a model tester of the directory tree.
- **Symptom:** One project got the other's drawing.
- **Cause:** Makes merged whatever their name.
- **Fix:** A directory with a temporary name, or in `TemporaryItems`, never merges. The later gets a conflict name, and its device still reaches it by the name that it chose, with no time limit (`vfs/temporary_directory.go`).
- **Remains:** Directories with ordinary names still merge, as promised, also if a program uses one for a single save.
- **Tests:** `TestRacingTemporaryDirectoriesStaySeparate` in `test/scenarios/directory_races_test.go`, `directories/temporary_directory_race_swaps_documents.py`.
