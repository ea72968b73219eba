# saves9-11: a stale patch of a page that it has read makes two copies (open)

- **Found by** a model that compared the changed tests with those of df049876, which makes one copy.
- **Cause, by reading:** Since the fix of [saves6-8](saves6-8.md), the editor's own document is kept as a file too.
- **Not tried:** A fix. The second copy is needless only if the editor meant to patch the current version, and the old bug lost its document otherwise.
- **Test:** `stale_saves/stale_patch_of_read_page_makes_two_copies.py` keeps the old demand as an expected failure.
