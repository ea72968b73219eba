# tree-5: a revived directory was named after another site, and not listed

- **Found by:** a model tester of the directory tree.
- **Fix:** The deleting gateway reports a directory that comes back under a conflict name.
- **Second fix:** From format version 5 the conflict name has the site whose change has brought the directory back. No cost was measured.
- **Remains:** The new directory keeps the path, also if the save in the old one is later.
- **Tests:** `replaced_directories.txt`, which had demanded the site that made the directory, and now fails without the fix. `directories/revived_directory_has_other_sites_name.py` is an expected failure.
