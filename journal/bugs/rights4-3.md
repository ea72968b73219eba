# rights4-3: a new subdirectory of a removed directory misses a revocation

- **Found by:** a model tester of the fix of [clients10-2](clients10-2.md). df049876 has it too.
- **Shows as:** one office removes a directory, and then a user from the project. A cut-off office makes a subdirectory in the removed one. That user reads it and its files.
- **Cause:** `makeDirectory` calls `restrictNewDirectory` before `linkDirectory` revives the parent, which only then gets the revocation.
- **Expected failure:** `access/new_subdirectory_of_removed_directory_misses_revocation.py`.
