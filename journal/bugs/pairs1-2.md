# pairs1-2: needless copies after a takeover from a silent primary

- **Found by:** The model tester of the fix for [pairs-1](pairs-1.md).
- **Symptom:** For 10 minutes, replacing any file unread made a conflict copy.
- **Cause:** Every version counted as possibly newer than one that the peer had served.
- **Fix:** A version that this office saved before the takeover does not. The peer had it, and every earlier load record was mirrored before it.
- **Test:** `test/regression/pairs/silent_takeover_makes_needless_copies.py`.
- **Limits:** Another office's versions, and those saved since the takeover, still get the copy: the peer may have served an older one.
