# clients3-9, clients3-10, clients3-11: stale saves in several steps got no copy

- **Found by:** A model tester of clients.
- **Symptom:** One handle rewrote a quarter of a file, over a colleague's edit, and a second wrote the rest. The copy lacked that edit (clients3-9).
- **Cause:** Only a partial write continued the device's earlier writes.
- **Fix:** So does a larger one that overlaps none of them.
- **Test:** `stale_saves/header_then_body_save_gets_no_copy.py`.
- **Limits:** If the larger write overlaps the first, or its handle reads, the copy is still of the intermediate state.
- **clients3-10, clients3-11:** A stale save after the device's own append, and a flushed one after a colleague's, got no copy. Commit 4f399d7 fixed both: a removed version counts although the device wrote part of it, and a patch belongs to one device.
  Tests: `stale_saves/recreate_after_own_append_gets_no_copy.py` and `stale_saves/stale_save_resumes_colleagues_patch.py`.
- **Later fix:** The check of stale partial writes copies an edit that the first write covers: `open_files/overlapping_header_and_body_save_loses_edit.py`.
- **Later fix:** A whole save continues the device's partial writes of the last seconds although it reads, or overlaps them with the same bytes. The copy is then the colleague's version. Copying that beside the intermediate state failed a scenario that forbids needless copies. Test: `stale_patches.txt`, `stale_saves/stale_save_through_reading_handle_loses_edit.py`.
