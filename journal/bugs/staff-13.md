# staff-13: Deleted did not match the path that it shows

- **Found by:** a model tester.
- **Showed as:** no match for `files/Q`.
- **Cause:** the searched path lacked the name of a share at the root.
- **Fix:** it is built from the same names as the shown one.
- **Cost:** none.
- **Test:** `portal/search_by_shown_path.py`, which fails with df049876.
- **What remains:** accents must match, and a deleted file whose name is in use again is only in that name's history. Neither breaks a promise.
