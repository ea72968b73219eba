# seeds-10: offices that take turns get a needless conflict copy

- **Found by:** the simulation at bc7138a, seed 910076963, and seed 920012802 with `--pairs`. Not shown on real processes.
- **Cause of the first seed:** The close of a flushed file is not synced, since its draft is durable. Its load record could reach the bucket all the same. After a power loss the gateway fetched that record
  and then recovered the draft. The record named a version other than the replaced one, so the save counted as stale.
- **Fix:** The journal is synced before a batch of load records is stored.
- **Test:** `TestJournalIsSyncedBeforeABatchIsStored` fails without the fix. The scenario in `unclean_restart.txt` did too, but now passes without it, for a reason that was not traced.
- **Cost:** At most one more sync a second. A stalled disk delays a batch by 3 s.
- **The seed with `--pairs` is not fixed.** It has shifted. In its trace, a device gets a new client GUID between its load and its save while the pair's peer is silent, and a viewer in another office has made the last version.
  That matches the open part of [seeds-2](seeds-2.md), though the verdict's evidence was not examined.
- **Rerun:** That seed passes now, which shows nothing, since its schedule has changed.
