# core5-5: a stale save by a delete or rename aside, after its device has read and appended, gets no copy or report

- **Found by:** A model tester of the core.
- **Symptom:** One program reads the version of a colleague and appends a row. A stale editor on that device then saves by removing the file first. An overwrite gets a copy by its content; this gets no copy and no report.
- **Cause:** `mayLackOwnData` in `vfs/evidence.go` accepts `RecordBoth` only for a version that another has put there, and `judgeOwnRemoval` needs `Earlier`, which `keepEvidence` does not set.
- **Fix:** A removed version is also judged if the device wrote only a part of it and may have an older one.
- **Test:** `databases_and_logs/removal_after_read_and_append_is_not_judged.py`.
- **Cost:** A device that has read two versions of a log, appends and rotates it gets a report.
