# clients5-3: a save through a handle that a colleague's save has moved aside has no name

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** In one office, a Word-style save renames an open file aside and deletes it. The holder's later WRITE, FLUSH and CLOSE succeed, but his edit is only in the history of the temporary name, with no report. NTFS loses it too. Between offices both are kept.
- **Cause:** `finishClose` in `smb/files/close.go` carries out the pending delete on the newer data, and `checkDelete` makes no copy of a local save.
- **Fix:** If another device has saved the file since a save step moved it aside, its delete first makes a conflict copy beside the former name.
- **Tests:** `TestSaveToFileThatColleagueMovedAsideGetsCopy`, and `test/regression/run.py clients5-3`.
- **Costs and limits:** The gateway remembers the former name only while the file is open. After a crash, a flushed save stays under the temporary name. [saves5-2](saves5-2.md) covers a CLOSE before the delete.
- **Expected failure:** `test/regression/remaining/crash_forgets_save_to_file_renamed_aside.py`: if the colleague then deletes the temporary file, the save has no name and no report.
