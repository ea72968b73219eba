# clients11-1: a stale patch brings back the editor's write from before its reload

- **Found by:** a tester (a model), with random turns at one file. df049876 has it too.
- **Shows as:** the name has a document that nobody saved, and the editor's is in no file. The colleague's has a copy.
- **Cause:** `setPrevious` carries the layers of the previous version into the record of a reload. Once that is outdated, `getView` applies them to the reloaded version.
- **Expected failure:** `stale_saves/stale_patch_restores_write_from_before_reload.py`.
