# pairs1-1, pairs1-2: errors and needless copies after a takeover

- **Found by** the model tester of these fixes. They lasted until the peer returned.
- **Cause:** The fixes of [pairs-1](pairs-1.md) and [pairs-2](pairs-2.md) assumed a split after every takeover.
- **Fix:** Partly fixed. No split is assumed after `--force`, or if the peer's machine refuses connections. A silent peer cannot be told from one that serves other clients, so it is suspected for 10 minutes. In that time the errors and copies remain, since they prevent a mixed file and a lost edit. After it, a client that changes member before the members meet is unguarded.
- **Test:** `TestTakeoverFromAnExitedPrimaryRefusesNoNewWriter`, and the scripts `takeover_refuses_new_writers.py` and `takeover_makes_needless_copies.py`.
- **Second fix of pairs1-1:** A client that names no session of another server, and has read and closed the file at this member, is beginning a new save and gets no error. `silent_takeover_refuses_new_writers.py` shows it. One that changes a file in place with no lease, and has not loaded it first, cannot be told from a reopen, and still gets one error in those 10 minutes. For [pairs-2](pairs-2.md) that now also follows `--force`.
- **No complete fix is possible:** The successor sees the same requests in `silent_takeover_refuses_unloaded_append.py`, an expected failure, as in `pairs/split_saves_mixed_file.py`, where accepting the write stores a mix.
  Only the silent peer knows the difference. The error stays, since it protects data.
- **Third fix:** A session that is older than the split gets no error: `isolated_primary_refuses_unloaded_write.py`. For newer ones the error now lasts until the members meet; see [the rule](../reclaiming-handles.md#what-a-session-may-continue).
