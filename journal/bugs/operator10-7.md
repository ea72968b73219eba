# operator10-7: after a restore from a backup, the unstored rename of a cached large file was dropped

- **Found by:** a model tester of the operator's procedures.
- **Showed as:** The new name and its content were gone, with a damaged-save report.
- **Cause, fix and cost:** Those of [history9-3](history9-3.md).
- **Test:** `restore/kept_state_loses_renamed_file.py`, which the tester saw fail.
