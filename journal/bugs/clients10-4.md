# clients10-4: a directory that was made again replaced the files of its renamed predecessor

- **Found by:** a model tester of clients.
- **Symptom:** In an outage one office renamed `current` to `issued`, and another deleted `current` and made it again. `issued` then held the drafts, with no report.
- **Cause:** After 3 s a mkdir merges with the directory whose removal it waits for ([conflicts-8](conflicts-8.md)). The outage counted as that wait, and the merge forgot the removal.
- **Fix:** Only time with a current feed counts, and the wait is 18 s unless the removal waits for a large file (`holdForRemoval`). If a move races a merge all the same, the merging gateway reports it (`reportMovedMerge`).
- **Cost:** Saves in the new directory wait up to 18 s behind a long removal of small files.
- **Remains:** After such a merge the renamed directory has the new files, and the earlier ones are only in history.
- **Tests:** `replaced_directories.txt` and `TestRaceOfADirectoryThatIsMadeAheadOfItsRemovalIsReported` failed without the fix. `directories/outage_merges_recreated_directory_into_archive.py`.
- **Expected failure:** `directories/directory_made_behind_upload_merges_into_archive.py`.
