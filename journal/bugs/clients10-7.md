# clients10-7: Vim on Linux could not save after another office had renamed its directory

- **Found by:** a model tester of clients. The fix of [linux-1](linux-1.md) had caused it.
- **Cause:** After a lookup of the old name, only open files could be replaced, and Vim keeps only its swap file open.
- **Fix:** An open swap file of Vim or Kate, or lock file of LibreOffice, stands for its document. That save gets the usual notice. No cost was measured.
- **Tests:** `old_paths.txt` failed without the fix. `linux_client/linux_vim_cannot_save_after_directory_rename.py`.
