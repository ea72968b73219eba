# clients10-6: a file that both offices had removed came back with its moved directory

- **Found by:** a model tester of clients. The fix of [tree-4](tree-4.md) had caused it.
- **Cause:** The moving site's delete met the other site's tombstone and needed no put, so nothing told the restoring site of it.
- **Fix:** In a tree that its site has moved before seeing that tombstone, the delete is stored all the same (`markPreventedRestore`). A restore is no edit, so it gives way in either order.
- **Cost:** One more put for each file that both sites delete there. The file can show briefly.
- **Tests:** `replaced_directories.txt` failed without the fix. `directories/file_deleted_at_both_sites_returns_with_directory.py`.
