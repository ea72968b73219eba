# saves9-11: a stale patch of a page that it has read makes two copies (open)

- **Found by** a model that compared the changed tests with those of df049876, which makes one copy.
- **Cause, by reading:** Since the fix of [saves6-8](saves6-8.md), the editor's own document is kept as a file too.
- **Partly fixed:** There is no second copy if it would equal the saved file, as when both users have rewritten one record. Cost: one comparison. Test: `stale_patches.txt`.
- **Remains:** Otherwise the copy is needless only if the editor meant to patch the current version. The editor of saves6-8 sends the same requests, and has no other file with its document.
- **Test:** `stale_saves/stale_patch_of_read_page_makes_two_copies.py` keeps the old demand as an expected failure.
- **Tried:** A cut-off save in place of the second copy after any read. The editor of "after a read of its own page" in `stale_patches.txt` then has no file with its document.
