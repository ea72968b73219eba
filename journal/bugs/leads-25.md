# leads-25: `.sitefs-versions` lists a save once more for each rename (open)

- **Found by:** a model tester. Another model reproduced it.
- **Symptom:** After two renames and a new save, the first save is listed three times.
- **Cause:** A rename stores a version at its destination, and a listing joins the versions of all names.
- **Fix:** None was tried. Each name has its own access checks and expiry, so hiding either version could hide the only one that a user may read.
- **Test:** `renames/rename_repeats_listed_version.py` is an expected failure.
