# operator4-1: `restore --delete-newer` deleted a file whose former directory it did not restore

- **Found by:** a model tester of the operator's tools, with random moves.
- **Symptom:** A file was moved to the parent of its directory, and that parent took the restored path. The restore deleted the file and exited with 0.
- **Cause:** It assumed that it restores every directory that is now beneath the path, and so would put the file back under its earlier name.
- **Fix:** The first walk records the directories that are restored. A moved file is removed only if its former directory is one of them, and its name is free wherever that one is restored.
- **Test:** `restore_deletes_file_from_unrestored_directory.py`.
- **Cost:** Other such files are skipped and named.
