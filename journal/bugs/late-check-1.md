# late-check-1: a save names an archived or denied pack

- **Found by:** a model, from the code.
- **Showed as:** a save that wrote every byte was unreadable elsewhere and blocked `drain`. Release 5c889882 uploaded its chunks again, unless its check took over 5 s.
- **Cause:** the check follows the commit, and such a pack cannot be repaired.
- **Fix:** [new packs and a fence](../late-check.md#a-pack-that-cannot-be-read).
- **Test:** `damage/save_on_archived_pack_stays_unreadable.py`.
- **Expected failure for what remains:** `damage/replaced_save_on_archived_pack_blocks_drain.py`. Only a head can get a fence, so the journal keeps a save that was replaced before it. Restoring or deleting the pack ends that.
