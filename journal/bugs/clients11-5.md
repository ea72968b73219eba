# clients11-5: after a load through a write handle, a stale patch leaves a mix

- **Found by:** a tester (a model), with random turns at one file. df049876 keeps both documents.
- **Showed as:** the name has a mix, and the editor's document is in no file. The colleague's has a copy.
- **Cause:** The layer of the earlier patch has `FollowsChanges`, because its handle read a change, although that read was a whole load. `describePatchedView` then builds no document.
- **Fix:** The mark does not apply to a view that starts from the version which that patch made, or from a later one. See [clients11-1](clients11-1.md).
- **Tests:** `stale_saves/stale_patch_after_load_through_write_handle_mixes.py` and a case of `TestEachStaleEditorKeepsItsDocument` failed before.
