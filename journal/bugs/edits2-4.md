# edits2-4: a flush or a lock hid a stale save through a shared handle

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** [clients2-19](clients2-19.md) returned if the editor flushed its header first, or took a lock.
- **Cause:** A partial write and a locking handle always counted as sharing the colleague's writes.
- **Fix:** The writes of a handle that has read only older data are judged together. A lock only excludes the bytes that other handles wrote.
- **Test:** `stale_saves/shared_handle_with_flush_or_lock_gets_no_copy.py`. A flushed header still hides the save if the editor loaded through another handle.
- **Not reproduced** on real processes. The editor wrote and flushed 512 of 4,096 bytes, and then wrote the rest, at once or after the flush had reached another office. It had loaded through a handle that it closed before or after the open for writing, or kept open, read-only or writable; or it opened for writing only after the colleague's save. That save emptied the file or was in place. All 20 combinations made a conflict copy of the colleague's whole version.
- **Partial writes:** A stale one under a lock was silent. It gets [a notice](../unproven-saves.md). Without a lock, beside a colleague's handle that saves first, it already made a copy.
- **Later fix:** A lock, or a read of any change, excused the whole partial save, and made the rest of that version count as seen. Unread bytes that another device changed now get a copy, and the view gains only the written ranges. A handle that locks and reads gets a listed notice for a change from its own office, because a database there reuses free pages unread. Cost: a copy of such a database when it changes office. Test: `TestEveryStaleSaveIsKept` and `test/regression/run.py edits2-4`. See [proof for stale saves](../stale-save-proof.md).
- **A read of half the file** no longer excuses a patch of the other half: see [saves9-7](saves9-7.md). Nor do two reads of the same half, or one of a handle that is still open: a second load subtracts only what it has read, and the check asks the open handles. Test: two cases of `stale_patches.txt`. Cost: one lookup at the close of each handle that has read.
- **Another office's change beneath a colleague's patch** counted as this office's. A name's local state now keeps the last such version, and a patch of its unread changes gets the copy. Test: `stale_patches.txt`, which failed without it. Cost: one lookup at each save; a database without a journal file that reuses such a page gets a copy.
- **Remains:** A locked patch of a change from the same office: see [saves9-2](saves9-2.md).
- **Two loads that overlap in time** excused it too. `TestPatchAfterPartialReadsIsJudgedByAllOfThem` generates reads through several handles, and failed in 2 of 60 seeds. The second load now marks as unread what no closed handle has read.
- **Expected failure for what is open:** `stale_saves/locked_patch_of_local_save_gets_no_copy.py`.
