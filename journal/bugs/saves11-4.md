# saves11-4: after a preview, a stale editor's second patch was in no whole document

- **Found by:** a model tester of the fixes to stale saves.
- **Showed as:** the copy of the editor's document had only its first patch. The fix of [saves9-8](saves9-8.md) caused it; locked increments had it before.
- **Cause:** Only a copy that a review had made was continued ([late3-3](late3-3.md)).
- **Fix:** Every copy of a device's view is. Cost: one review and upload for each later patch, which waits in an outage.
- **Test:** `stale_saves/second_patch_after_preview_has_no_document.py`, and two cases of `stale_patches.txt`.

## Undone

- **Tried:** Continuing every copy of a view lost edits ([late4-1](late4-1.md)). With the second fix of saves9-8 undone too, the preview case passes. Locked increments remain: `stale_saves/copy_lacks_later_locked_increments.py` is the expected failure.
