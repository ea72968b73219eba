# seeds-2: needless conflict copies in pair seeds (partly fixed)

- **Found by** a [sweep](seeds-1.md) at 8072353: 20 of 9,763 seeds. Seven seeds were traced, at that commit and later ones. In each, a device gets a new client GUID between its load and its save while load records may be missing ([K17](K17.md)).
- **Cause of one:** After a takeover before the site's first status, the new primary took its peer's registration for that of a lost disk, for 30 days.
- **Fix:** The shared local state lists the members' disks. `TestTakeoverBeforeTheFirstStatusIsNoDiskLoss` shows it.
- **Cause of the other six:** The peer is silent, so it may be serving ([pairs-1](pairs-1.md)). The new GUID may then be a second device of the account that loaded an older version there.
- **Attempt:** Exempting a device whose account has loaded the current version passes `new_client_guid_after_takeover_makes_copy.py`, and fails `second_device_at_split_peer_gets_copy.py`, which then loses an edit.
  The successor sees the same requests in both, so no rule passes both, and the copy stays. Exempting only a former primary that restarts would unguard a forced takeover during its absence.
- **The check:** It allowed this copy after a lost disk. It now also does for the first save after a change of identity, under the manual's conditions: the office is unprotected, the peer has been silent or
  has unmerged state, and this office did not save the replaced version before the takeover. The member must also say that it suspects a split. The check does not know when a version arrived, and no run lasts 10 minutes.
- **Test:** The first script is an expected failure.
