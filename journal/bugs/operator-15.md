# operator-15: the ransomware procedure dropped a save of an outage

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** The victim's unstored save was renamed and encrypted. `restore --user` deleted the new name, restored nothing, and exited with 0.
- **Cause.** That of [history-12](history-12.md): no name had the save at the time of the restore.
- **Fix.** As there.
- **Test.** `TestRestoreSeesTheRenamesAndDeletesOfAnOutage`, and the regression script.
- **Second fix.** A file that is created and renamed within 2 s is stored only under its new name, so a restore to a time in between still deleted it. It now gets the content that it had at the rename, and the restore names its former name. Storing it under both names would double the puts of every copy by temporary file. Test: `restore_drops_file_renamed_at_once.py`.
- **Cost.** Such a file keeps its new name. A restore reads the history of each newer file.
