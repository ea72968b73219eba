# tree3-4: the restore after a racing move omitted a small `.lck` document

- **Found by:** a model tester of the fix of [limits-1](limits-1.md).
- **Cause:** The restore judged by the name and size alone.
- **Fix:** It uses `View.IsDisposable`. No cost was measured.
- **Test:** `directories/racing_delete_omits_small_lck_document.py`, which failed without the fix.
