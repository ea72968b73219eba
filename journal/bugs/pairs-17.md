# pairs-17: a large upload blocked uncached reads

- **Found by** the model tester of pairs.
- **Cause:** The request of a download was queued with the download's priority, behind packs.
- **Fix:** A request without a body has the highest priority of content.
- **Test:** `test/regression/uploads/upload_blocks_reads.py`.
