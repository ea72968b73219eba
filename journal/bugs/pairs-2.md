# pairs-2: a save that spanned the end of a split was stored as a mix

- **Found by** the model tester of pairs.
- **Cause:** The loser's `unflushed-writes` was deleted, so the winner accepted the rest of the save.
- **Fix:** The loser sends the file at first contact. A client can reconnect sooner, so while the peer may be serving, reopens are suspect (`smb/files/peer_writes.go`).
- **Second fix:** That ended after 10 minutes, and did not follow `--force`. A client whose `PreviousSessionId` this member did not issue is now suspect until the members meet, at either member and each time that it moves. The sources of Linux and macOS send that field at a reconnect. Other clients are suspect for 10 minutes, now also after `--force`.
- **Test:** `TestSaveThatMovesBetweenSplitMembersIsNoMix`, `TestOnlyASessionThatBeginsInASplitIsSuspected` and `forced_split_saves_mixed_file.py`.
- **Cost:** Needless errors after a takeover from a silent peer; see [pairs1-1](pairs1-1.md).
- **Third fix:** macOS forgets its previous session after a failed reconnect, but its source (`smb2fs_reconnect`) repeats the `AAPL` query before it reopens a file. Such a session is now suspect until the members meet,
  except for a file that it has loaded. A primary also suspects a silent standby while it reaches the store, since that may have been forced. Test: `TestAppleClientWithoutPreviousSessionIsSuspectedLateInASplit`; no Mac was available.
- **Limit:** Linux and macOS are the clients that are known to reopen silently. One that did so with neither sign would send exactly the requests of a new program's edit in place, so no rule can refuse
  one and accept the other. Both are refused for 10 minutes at a successor ([pairs1-1](pairs1-1.md)).
- **Fourth fix:** A primary that reaches neither its peer nor the store refuses both too: `pairs/save_moved_to_isolated_primary_is_mixed.py`. It costs one error for a write in place to a file that the client has not read.
  A primary that still reaches the store accepts them, although its silent peer may have been forced.
- **Fifth fix:** The rule for macOS had been removed. Now every session that begins while the peer may be serving is suspect, with no 10-minute limit; see [the rule](../reclaiming-handles.md#what-a-session-may-continue). Test: `TestAppleReopenByNameFailsLateInASplit`.
