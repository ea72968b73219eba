# tree-9: an old path could delete a subdirectory whose name looked temporary

- **Found by:** a model tester of the directory tree.
- **Cause:** Any temporary name lifted the restrictions of an old path.
- **Fix:** Only a directory to which the device itself has given that name does.
- **Tests:** `old_paths.txt`, `directories/old_path_deletes_hexadecimal_subdirectory.py`.
