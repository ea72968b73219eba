# bucket-28: `export --delete` deleted through a symbolic link

- **Found by:** a model tester of the bucket tools.
- **Symptom:** The files of a moved directory were deleted in the target of the link that replaced it.
- **Cause:** They counted as obsolete, and `os.Root` follows links within the root.
- **Fix:** A removal beneath a link is refused as `occupied`.
- **Tests:** `TestExportDeletesNothingThroughASymbolicLink`; `export_deletes_through_link.py`.
