# seeds-2: needless conflict copies in pair seeds (partly fixed)

- **Found by** a [sweep](seeds-1.md) at 8072353: 20 of 9,763 seeds. Seven seeds were traced, at that commit and later ones. In each, a device gets a new client GUID between its load and its save while load records may be missing ([K17](K17.md)).
- **Cause of one:** After a takeover before the site's first status, the new primary took its peer's registration for that of a lost disk, for 30 days.
- **Fix:** The shared local state lists the members' disks. `TestTakeoverBeforeTheFirstStatusIsNoDiskLoss` shows it.
- **Cause of the other six:** The peer is silent, so it may be serving ([pairs-1](pairs-1.md)). The new GUID may then be a second device of the account that loaded an older version there.
- **Why that stays:** The gateway sees the same requests in both cases, and one of them loses an edit. Exempting a former primary that restarts, as in two of the seeds, would unguard a forced takeover during its absence. The check allows this copy after a lost disk, and was not extended to pairs.
- **Test:** `TestExpectedFailuresStillFail`.
