# clients11-6: a locked stale patch replaces its editor's earlier conflict copy

- **Found by:** a tester (a model), with random turns at one file. df049876 has it only if the patch follows a read instead of a lock.
- **Showed as:** the edit that the first copy held is only in that copy's history, with no notice.
- **Cause:** The patch goes on top of the colleague's version, but `continueLine` takes it for the successor of the editor's last save. When it loses the name, it updates that save's copy.
- **Fix:** A stale save continues its device's line only if it keeps no byte of the colleague's version, or was applied to the device's view. A rewrite of over half the file had the bug too.
- **Cost:** An editor that keeps making such saves gets a new copy for each that loses the name.
- **Tests:** `stale_saves/locked_stale_patch_replaces_own_conflict_copy.py` and `TestMixDoesNotSupersedeConflictCopy` failed before.
