# clients5-3: a save through a handle that a colleague's save has moved aside has no name

- **Found by:** a model tester of the area `clients5`.
- **Symptom:** In one office, a Word-style save renames an open file aside and deletes it. The holder's later WRITE, FLUSH and CLOSE succeed, but his edit is only in the history of the temporary name, with no report. NTFS loses it too. Between offices both are kept.
- **Cause:** `finishClose` in `smb/files/close.go` carries out the pending delete on the newer data, and `checkDelete` makes no copy of a local save.
- **Fix:** None yet.
- **Test:** `test/regression/run.py clients5-3`, an expected failure.
