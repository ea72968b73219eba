# history8-5: a deleted file with a temporary-looking name returns as a conflict copy

- **Found by:** a model tester. df049876 has it too.
- **Showed as:** a file like `E2024001` was saved and deleted in an outage. A rename onto the name then copied its first version.
- **Cause:** probably, the uploader drops the unstored save of a deleted temporary name, so the rename looks stale.
- **What remains:** no fix was tried.
- **Test:** `conflicts/deleted_temporary_name_returns_as_copy.py`, an expected failure.
