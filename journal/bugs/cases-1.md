# cases-1: only one author is told of a conflict

- **Found by:** a model.
- **Showed as:** When a later save displaces a stored one, the copy is stored first. A scan before the second put takes the copy's author for both: that user is told of a conflict with themselves, and the other gets no message. Seen only on the virtual clock.
- **Fix:** A copy is announced only once the original has another version.
- **Cost:** the message waits for the second put.
- **Test:** `TestConflictWhoseCopyIsStoredFirstIsAnnounced`, which failed before.
