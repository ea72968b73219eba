# conflicts-9: a named stream is lost in a race with renames

- **Found by** the model tester of conflicts, with two renames, or a rename and a new file at the old name.
- **Cause:** The stream followed one `moved_to`, and only from a tombstone.
- **Fix:** `View.FindRenamedFile` also follows further tombstones, pending renames and the stored location of the document.
- **Test:** `revocations.txt`.
