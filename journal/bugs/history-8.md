# history-8, conflicts-17: directory moves make trees vanish at their own site

- **Found by** the model testers of history and of conflicts. After a directory and its parent changed places in an outage, another rename, local or remote, left both without a path.
- **Cause:** The pending moves of one directory were replayed against the latest state of the others, where an earlier move looked like a cycle.
- **Fix:** A new operation is applied on top of the overlay. If replaying one directory voids its last move, all pending operations are replayed in order.
- **Test:** `directories.txt`.
