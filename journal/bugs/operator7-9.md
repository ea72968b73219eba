# operator7-9: a move leaves a possibly overwritten version behind

- **Found by:** a tester (a model).
- **Showed as:** every step exited with 0, and the notice pointed to a version that the new bucket lacked.
- **Cause:** a copy has no history, and nothing looked at the notices.
- **Fix:** `verify --for-copy` names each listed notice. That is a finding before a move, and a note after a backup, whose original remains.
- **Test:** `backup/move_drops_overwritten_version.py`.
