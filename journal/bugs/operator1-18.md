# operator1-18: a tag on a conflict copy resolved the conflict

- **Found by:** a model tester of the operator's tools.
- **Symptom:** macOS writes a named stream of a file that it opens, after which `conflicts` no longer listed the copy.
- **Cause:** Every save dropped `conflict_of`, also one that kept the data.
- **Fix:** A save that keeps the data of a stored copy keeps `conflict_of`, and the apply function does not restrict it as a new copy. A conflict's ID follows the copy's data, so it is not announced again.
- **Test:** `tag_resolves_conflict.py`.
- **Cost and limits:** It needs format version 3. A tag on a copy that is not stored yet still resolves the conflict. A tagged copy can be superseded like an untagged one, and its streams are then in the retained version.

## A copy that is not stored yet

- **Fix:** The put restores `conflict_of` (`keepConflictOf`). The pending change still lacks it, because a redundant copy is retired with all its changes.
- **Cost:** As for a stored copy, a tagged duplicate can be removed, and its streams are then in history.
- **Test:** `TestTagOnAnUnstoredConflictCopyResolvesNoConflict`, which failed without the fix.
