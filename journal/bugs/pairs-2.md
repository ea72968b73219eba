# pairs-2: a save that spanned the end of a split was stored as a mix

- **Found by** the model tester of pairs.
- **Cause:** The loser's `unflushed-writes` was deleted, so the winner accepted the rest of the save.
- **Fix:** The loser sends the file at first contact. A client can reconnect sooner, so while the peer may be serving, every client's reopen is suspect (`smb/files/peer_writes.go`).
- **Test:** `TestSaveThatMovesBetweenSplitMembersIsNoMix`.
- **Cost:** Needless errors after a takeover from a silent peer; see [pairs1-1](pairs1-1.md).
- **Remains:** A client that changes member while both serve is unguarded after `--force`, or 10 minutes into a split. `test/regression/remaining/forced_split_saves_mixed_file.py` shows it.
