# clients11-1: a stale patch brought back its editor's write from before a reload

- **Found by:** a tester (a model). df049876 has it too.
- **Showed as:** the name got a document that nobody had, and the stale editor's was in no file.
- **Cause:** A load record keeps the device's earlier patches for the view of its previous version. Once the record was outdated, they were laid over the reloaded version too.
- **Fix:** A view that starts from a version omits the patches that are no later than it (`listLayersOverContent`).
- **Cost:** If the reload was a scanner's, a later stale patch is judged as after an earlier whole save: a change between the two loads that it overwrites gets a notice.
- **Tests:** `stale_saves/stale_patch_restores_write_from_before_reload.py`, and `TestStalePatchBuildsOnLastLoad`, of whose 60 seeds 13 failed before.
