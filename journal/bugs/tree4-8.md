# tree4-8: `recovered <ID>` was open if it held only a subdirectory

- **Found by:** a model tester of the fixes.
- **Showed as:** any user could list it.
- **Cause:** the fix of operator10-6 looked only at files.
- **Fix:** the first subdirectory counts too.
- **Cost:** one scan of the pending changes for each such directory.
- **Test:** `backup/recovered_directory_with_only_a_subdirectory_is_open.py`, which failed before.
