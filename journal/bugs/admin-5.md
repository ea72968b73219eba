# admin-5: a rename hides a file's cut-off save or notice

- **Found by:** A model tester of the dashboard.
- **Symptom:** The status of the new name showed no conflict.
- **Cause:** A report had only a name.
- **Fix:** It records its document, and is listed where that is now. One of df049876 follows the tombstones of its name. A user who may not see the new path sees the former.
- **Cost:** One or more index lookups for each listed report. `recover` still writes beside the former name, whose directory the content's access rights were made for.
- **Test:** `TestNoticeAndCutOffSaveFollowRenames`.
