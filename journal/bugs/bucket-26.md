# bucket-26: an interrupted backup broke the previous one

- **Found by:** a model tester of the bucket tools.
- **Symptom:** Changed files were unreadable in every version.
- **Cause:** The backup overwrote references before what they name, and nothing marked its end.
- **Fix:** Content is copied first, then entries, then the feed and `snapshots/latest`. The last command writes `copy-complete`, and the manual restores the versions of that time. See also [bucket-19](bucket-19.md).
- **Tests:** `interrupted_backup_breaks_previous.py`, which now requires the interruption and runs the documented recovery too.
