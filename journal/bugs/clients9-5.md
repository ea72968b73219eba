# clients9-5: a read in a removed directory panicked

- **Found by:** a model tester of clients.
- **Cause:** Every removed directory has the path hash 0, which a missing record matched.
- **Fix:** That hash is neither recorded nor looked up. No cost was measured.
- **Tests:** `replaced_directories.txt`, which panicked without the fix, and `directories/read_in_removed_directory_panics.py`.
