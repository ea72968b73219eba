# staff-14: a conflict that follows a settled one sends no message

- **Found by:** a model.
- **Showed as:** A collision ends only when a scan, every 2 s, finds no copy of its name. A new conflict before that scan counts as the old one.
- **Fix:** A new copy continues a collision only if an earlier copy remains, or it is a later save in the line of one.
- **Cost:** the notifier keeps the version of each copy instead of its ID.
- **Test:** `TestConflictThatFollowsASettledOneIsAnnounced`, which failed before.
