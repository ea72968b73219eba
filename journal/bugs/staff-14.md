# staff-14: a conflict that follows a settled one sends no message

- **Found by:** a model.
- **Showed as:** A collision ends only when a scan, every 2 s, finds no copy of its name. A new conflict before that scan counts as the old one.
- **Fix:** none was tried.
- **Expected failure:** `portal/conflict_after_settlement_sends_no_message.py`.
