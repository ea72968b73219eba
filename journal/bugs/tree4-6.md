# tree4-6: a renamed directory was missing for the length of another office's upload

- **Found by:** a model tester of an attempt at [conflicts-8](conflicts-8.md), which had caused it.
- **Cause:** The removal passed a large save, and the restore after a racing rename then waited behind that save's history.
- **Fix:** That attempt is undone, at the cost of conflicts-8.
- **Test:** `directories/renamed_directory_waits_for_deleted_upload.py`.
