# tree-5: a revived directory was named after another site, and not listed

- **Found by:** a model tester of the directory tree.
- **Fix:** The deleting gateway reports a directory that comes back under a conflict name.
- **Remains:** The name has the site that made the directory, and the earlier save keeps the path. The apply function chooses both, so a change needs a format version.
- **Tests:** `replaced_directories.txt`. `directories/revived_directory_has_other_sites_name.py` is an expected failure.
