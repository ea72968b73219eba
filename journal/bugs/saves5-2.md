# saves5-2: a save that is closed while its file is moved aside has no name

- **Found by:** a model tester of the area `saves5`.
- **Symptom:** A save through an open handle, closed between a colleague's two renames, gets no copy and no report. This is the remainder of [clients5-3](clients5-3.md).
- **Cause:** `node.movedAside` in `vfs/rename.go` ends with the last handle of the file, before the delete.
- **Fix:** The CLOSE of such a save makes the conflict copy, unless the file has a backup's name.
- **Test:** `test/regression/run.py saves5-2`.
