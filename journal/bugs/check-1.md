# check-1: a file's first version gets a needless conflict copy (open)

- **Found by** the history checker, once in a run with faults and once in `TestCollidingEditorsKeepEveryPromise`, which has none. It can fail that test again.
- **Symptom.** Offices race to save a file in the backup style, and its first version, which all of them had edited, ends in a conflict copy. Nothing is lost.
- **Probable cause,** from reading and not from a trace. Each such save deletes the last backup. If another site's rename to it is stored by half, the fix of [leads-3](leads-3.md) saves the old version again, as in [upgrade-1](upgrade-1.md).
- **Fix.** None was tried. Skipping that for every backup name would weaken the guard against a lost file.
- **Test.** No directed one yet.
