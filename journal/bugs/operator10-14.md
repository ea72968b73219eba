# operator10-14: without its work directory, `export --delete` keeps deleted files

- **Found by:** a model tester of the operator's tools.
- **Showed as:** exit code 0, and a file that was deleted since the last run stayed.
- **Cause:** only the records say which files an export wrote. Any other file in the destination may be another tool's.
- **Fix:** export lists the destination once for each work directory: in a first run with `--delete`, or when it meets a file without a record. The next `--delete` names each such file that the volume lacks, and exits with 3. It deletes none of them.
- **Cost:** one listing, and one such exit for a destination that has other tools' files. Directories that a lost work directory had recorded stay, unreported.
- **Tests,** which failed before: `export/export_without_work_directory_keeps_deleted.py` and `TestUnrecordedFilesAreReportedByTheFirstDeletingRun`. `TestExportWritesContentAndTimesThenOnlyChanges` accepted the silence, and now demands the finding.
