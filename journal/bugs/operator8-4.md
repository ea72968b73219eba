# operator8-4: import opened an export of the previous release

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Every user read the exported copy of a restricted file.
- **Cause:** That release did not record its destination.
- **Fix:** An object with `x-amz-meta-sitefs-export` that is not older than the volume is skipped as a problem. Unless the export is repeated first, the names of its directories still appear, and `--ignore-mtime` still imports its files.
- **Test:** `import/import_opens_export_of_previous_release.py`, `TestUnrecordedExportIsAProblem`.
- **Second fix:** `--ignore-mtime` still reads the metadata of objects that are not older than the volume, which is the cost. `TestUnrecordedExportIsAProblem` covers it.
  **Still open:** the names of the directories, whose objects have no metadata. `import/import_shows_directories_of_earlier_export.py` is the expected failure.
