# K24: a bulk copy can appear out of order (open)

- **Found by:** a model's review of the journal and tests of 3c69b17.
- **Cause:** From 16 pending names on, a client's puts are parallel. If its gateway is cut off, the stored ones have to appear within 30 s, so the missing ones are fenced and appear later.
- **Tried:** Serial puts in bulk too. At a latency of 250 ms, 230 (with a sequencer) and 292 (without) of 300 small files were still unstored after 15 s, in which all are stored now, and `directory_order.txt` failed.
  That leaves acknowledged saves on one disk for minutes after any large copy, which risks more than the order does.
- **Not tried:** Embedding each put's predecessors in it. [The first design](../directory-order.md#fences) did so in bulk, for 44% of the uploader's processor time.
- **Test:** `feed/bulk_saves_appear_out_of_order.py`, an expected failure.

## Built and not kept

Serial puts in bulk during a change's first 15 s. The script passed, with empty listings, but `directory_order.txt` failed as before: 230 and 293 of 300 files were unstored.
