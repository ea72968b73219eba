# cases-1: only one author is told of a conflict

- **Found by:** a model.
- **Showed as:** When a later save displaces a stored one, the copy is stored first. A scan before the second put takes the copy's author for both: that user is told of a conflict with themselves, and the other gets no message. Seen only on the virtual clock.
- **Fix:** none was tried.
- **Expected failure:** `portal/early_scan_tells_only_one_author.py`.
