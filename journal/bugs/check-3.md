# check-3: a save superseded a conflict copy that it did not continue (one cause fixed)

- **Found by:** One run of `sitefs-testbed check` with 1,000 faults at 474c23d. Its logs are lost.
- **Symptom:** A save became a conflict copy. Its editor reloaded the file, the gateway was killed twice, and the editor's next save replaced that copy. The first save was then only in history.
- **A cause of that symptom:** A load was ignored while the device had another version open, so the line of edits went on.
- **Fix:** Such a load ends the line.
- **Test:** "a line of edits ends with a load beside an open handle of its last save" in `test/scenarios/testdata/lines.txt`.
- **Cost:** An editor that keeps its file open beside a scanner can get a copy for each collision, not one for all.
- **Remains:** That is probably not the cause in the run, because a line never outlasts its gateway's process. The run's loss was not reproduced: not in 900 random scenarios of six editors on one file with crashes and partitions,
  nor in five runs of `check` with 120 faults each, 16 files and only saves by rename. An unconfirmed lead: a losing queue can contain a save whose own copy, with the same save ID, is stored at the conflict name that the queue moves to.
