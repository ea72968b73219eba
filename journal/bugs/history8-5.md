# history8-5: a deleted file with a temporary-looking name returns as a conflict copy

- **Found by:** a model tester. df049876 has it too.
- **Showed as:** a file like `E2024001` was saved and deleted in an outage. A rename onto the name then copied its first version.
- **Cause:** The unstored save of a deleted temporary name is dropped, so the tombstone names the version before it. The device's record of its later save then counted as that of an older version.
- **Fix:** A device's own delete after its own later save replaces nothing, as was already so for a version of the same office. No cost was measured.
- **Test:** `conflicts/deleted_temporary_name_returns_as_copy.py` and `deleted_unstored_saves.txt`, which failed before.
