# clients10-10: a second replacement of a directory revived an obsolete file

- **Found by:** a model tester. df049876 has it too.
- **Showed as:** a user read a tree, replaced it, and later replaced one of its subdirectories. The first version returned as a conflict copy.
- **Cause:** The first generation was judged again, by the device's record of its own later file at that path.
- **Fix:** If the device has a record of the judged version at that path, its records of later files there are left out. No cost was measured.
- **Remains:** The copy, if the device had never read that version.
- **Test:** `directories/second_directory_replacement_revives_obsolete_file.py`, and `reused_paths.txt`, which failed before.
- **Expected failure:** `directories/second_directory_replacement_revives_unread_file.py`.
