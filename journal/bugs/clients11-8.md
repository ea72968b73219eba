# clients11-8: a name with many extensions .lck hangs a lookup in history

- **Found by:** a tester (a model), in the fix of [limits-1](limits-1.md). df049876 does not have it.
- **Showed as:** an open of such a name in `.sitefs-versions` is never answered. Its time doubles with each extension.
- **Cause:** `lookupChild` calls itself for both results of `ListLockedNames`, which end with `.lck` again.
- **Fix:** The lookup of those names no longer recurses.
- **Test:** `history/repeated_lck_extension_hangs_lookup.py` failed before.
