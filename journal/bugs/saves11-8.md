# saves11-8: the late rebase of an evicted own save failed, and held up other reviews

- **Found by:** a model tester of the fixes to stale saves.
- **Showed as:** the editor's document got no file, and `drain` waited for up to 10 minutes. A fix of [saves6-8](saves6-8.md) caused the wait.
- **Cause:** The record of a device's own save has only a local content ID, whose fetch was retried after its alias had been evicted.
- **Fix:** The version is looked up in history by its size, and such a fetch fails at once. If several versions fit, the document still gets no file. Cost: one listing.
- **Test:** `stale_saves/late_rebase_of_own_evicted_save_blocks_reviews.py`.
- **Expected failure for what is open:** `stale_saves/own_evicted_save_of_ambiguous_size_gets_no_document.py`.
