# operator10-13: the directory of a restricted share came back open

- **Found by:** a model tester of the operator's tools.
- **Showed as:** after it was renamed or deleted, the next connection made it again, and every user could read new files.
- **Cause:** it inherited from its parent.
- **Fix:** it gets the descriptor of the last directory at that path, as in a restore.
- **Cost:** a lookup in the index when a share has no directory.
- **Test:** `access/recreated_share_directory_is_open.py`, which failed before.
