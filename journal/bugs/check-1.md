# check-1: a file's first version gets a needless conflict copy

- **Found by** the history checker, once in a run with faults and once in `TestCollidingEditorsKeepEveryPromise`, which has none.
- **Symptom.** Offices race to save a file in the backup style, and its first version, which all of them had edited, ends in a conflict copy. Nothing is lost.
- **Cause.** Each such save deletes the last backup. If another site's rename to it is stored by half, the fix of [leads-3](leads-3.md) saves the old version again, and the delete waits for that.
  The save then renames that version onto the backup. When the other site's save won, the superseded version waited for its destination, and the uploader broke this cycle with a copy.
- **Fix.** A kept rename source holds no edit, so in such a cycle it is left to its destination (`awaitDestination`).
- **Test.** The last two scenarios of `holders.txt`. Random races of such saves in one process showed the copy in 3 of 1,000 runs before, and in none of 4,000 after.
