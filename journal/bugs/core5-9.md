# core5-9: after a takeover, a save's backup file appeared before an earlier save (open)

- **Found by:** a model tester of the core, in a recorded history with pairs.
- **Symptom:** After a primary was killed, another office briefly showed a save's backup file before the earlier save of the document. One client's changes in a directory are to appear in order. No content was lost.
- **Cause:** Unknown.
- **Fix:** None was tried.
- **Test:** None. It was seen once, and has not been reproduced.
