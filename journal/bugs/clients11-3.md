# clients11-3: after a reload, an editor's second stale patch gets no copy

- **Found by:** a tester (a model), with random turns at one file. df049876 makes the copy.
- **Showed as:** a colleague's unread edit is overwritten, and is only in history, with the notice of the editor's first patch.
- **Cause:** The first patch touches bytes that changed between the device's last two loads, so it is `OriginLikelyNewer` and gets a notice. `listNextLayers` takes that verdict for a kept version, and makes the whole file the device's view.
- **Fix:** Such a notice leaves the view as it is, with the patch on top.
- **Cost:** Each later patch of such bytes can get a notice too.
- **Tests:** `stale_saves/second_stale_patch_after_reload_gets_no_copy.py` and a case of `TestEachStaleEditorKeepsItsDocument` failed before.
