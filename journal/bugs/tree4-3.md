# tree4-3: a renamed directory stayed empty under a report that its files had come back

- **Found by:** a model tester of the fix of [tree-4](tree-4.md).
- **Cause:** The deleting gateway's report reached the feed before its restored files. It replaced the report by which the moving gateway takes over.
- **Fix:** The report is staged after the files, and waits until the last 4,096 of them are stored (`ReportAfterTree`).
- **Cost:** If a restore takes over 4 s, both gateways store its remaining files.
- **Tests:** `TestMovingSiteRestoresATreeWhoseRestoreIsNeverStored`, `directories/interrupted_restore_leaves_moved_directory_empty.py`.
