# saves11-7: a stale patch of a shorter version had no document

- **Found by:** a model tester of the fixes to stale saves.
- **Showed as:** the name had a mix, and the editor's document was in no file. df049876 has it too.
- **Cause:** The save may have set the size that the current version had already, so the document's size is unknown, and none was built.
- **Fix:** It is built with the loaded size, as a conflict copy. The name keeps the mix. Cost: that copy.
- **Test:** `stale_saves/stale_patch_of_shorter_version_has_no_document.py`, and a case of `stale_patches.txt`.
- **Expected failure for what is open:** `stale_saves/stale_patch_of_shorter_version_leaves_mix.py`.
