# Seed 32001193: an office's uploads stop for good behind a delete (fixed)

- **Found by:** `simulate` at 8903546a, in 1 of 1,500 seeds. A gateway kept 13 pending changes, with the store reachable.
- **Requests:** In an outage, a user renames `q` to `p` and writes a new `q`. A colleague renames `p` to `s`. The first user deletes `s` and renames another file onto it. Another office saves `p` and `q`.
- **Cause:** The new `q` loses its race, so it is contested, and waits for the rename to `p`. That is superseded, and waits for the rename to `s`. The last rename waits for the contested save, so the put of `s` ended at the tombstone before it.
  With its replacement that tombstone is a step of a save, and was in order. Without it, it is a delete, which waits for the contested save, and the whole put waited with it. The search for cycles follows single changes, so it found none.
- **Fix:** Such a put ends before the tombstone (`omitAwaitingDelete`). No order is given up.
- **Not taken:** Letting a delete overtake a contested save that waits indirectly for a superseded change. It would show the delete before the client's earlier save.
- **Test:** `upload_cycles.txt` in the scenarios, which stalls without the fix. Three scripts that followed the seed's requests did not stall. It took a stored file at `s`, a save before the rename, and an outage that the gateway had already noticed.
