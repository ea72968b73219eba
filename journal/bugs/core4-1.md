# core4-1: a rotated log got a conflict copy

- **Found by:** A model tester of the core.
- **Symptom:** A device appended to a shared log unread, renamed it and created a new one. The old one got a copy.
- **Cause:** A regression of the fix for [core3-1](core3-1.md), which took any rename for a step of a stale save.
- **Fix:** A rename to a permanent name is none, unless the device has read the file ([core5-2](core5-2.md)). A delete is none if the device never had a version.
- **Test:** `databases_and_logs/log_rotation_makes_copy.py`.
- **Limits:** A device that created or read the log, appends unread, deletes it and creates it again still gets the copy: those are the requests of [clients3-10](clients3-9.md).
- **Expected failure:** `test/regression/databases_and_logs/log_recreated_by_its_creator_makes_copy.py`.
