# operator-15: the ransomware procedure dropped a save of an outage

- **Found by** a model tester of the operator's tools, on real processes.
- **Symptom.** The victim's unstored save was renamed and encrypted. `restore --user` deleted the new name, restored nothing, and exited with 0.
- **Cause.** That of [history-12](history-12.md): no name had the save at the time of the restore.
- **Fix.** As there.
- **Test.** `TestRestoreSeesTheRenamesAndDeletesOfAnOutage`, and the regression script.
- **Cost.** A file that is created and renamed within 2 s, with the restore time in between, still has its bytes only in the history of its new name.
