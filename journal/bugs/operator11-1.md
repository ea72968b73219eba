# operator11-1: indexes diverge during a rolling upgrade

- **Found by:** a model tester of the operator's tools.
- **Showed as:** While one office still had df049876, a user in an upgraded office renamed a colleague's drawing, and its author then saved it with a backup. The `digest` check failed, also after that office's upgrade, and `verify` exited with 3.
- **Cause:** The fix of [admin-4](admin-4.md) changed `appendVersion` at every format version. df049876 drops the `save_time` of an author with the version's user and site, and this release writes it as an extension.
- **Test:** `upgrade/rename_during_upgrade_diverges_index.py`.
