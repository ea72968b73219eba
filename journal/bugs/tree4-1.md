# tree4-1: a share's directory still came back open

- **Found by:** a model tester of the fixes.
- **Showed as:** after the old one was renamed and opened to others, or restricted and renamed in an outage.
- **Cause:** the fix of operator10-13 took its present ACL from the index.
- **Fix:** it reads pending changes too, and refuses the share if the ACL has changed since the move.
- **Cost:** such a share is unavailable until someone makes its directory.
- **Test:** `access/recreated_share_directory_gets_later_grant.py`, which failed before.
