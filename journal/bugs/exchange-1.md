# exchange-1: exchanged names fail a file manager

- **Found by:** A model tester of the third fix of [history-2](history-2.md). The script passes on 9e351ba, where a read ended the redirection.
- **Symptom:** The move of the second listed file fails with `OBJECT_NAME_NOT_FOUND`. A rename of the conflict copy onto the name succeeds and changes nothing. No content is lost.
- **Cause:** The exchange ends with the first rename, so the listing is outdated. A rename exchanges its source but not its destination, so both are one name.
- **Partial fix:** A rename between the two names now fails with `OBJECT_NAME_COLLISION`. `TestRenameBetweenExchangedNamesFails` failed before.
- **Wrong guess:** That the file system could refuse it. The SMB server answers a rename to the same path itself.
- **Second fix:** Documents with a name like `E2024001` are [no longer exchanged](history-2.md), and the script passes.
- **Open:** Both errors, for a name like `save1.tmp`: `renames/exchanged_temporary_files_fail_file_manager.py`. The exchange is worth it: of 72 racing saves through one temporary name, 9e351ba gave 17 another document's content and failed 12, and now none gets wrong content.
- **Trace:** The move fails if the device's own file goes first. The conflict name then no longer exists. Keeping it would give a file a name that no listing shows; that was not built.
