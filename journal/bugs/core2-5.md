# core2-5: a named stream is lost when the rename that it should follow collides

- **Found by** a model tester of the core. One office renamed a file to a name that a cut-off office also saved, and that office tagged the file under its old name.
- **Cause:** The search for the renamed file used the view, in which the pending save hides it, and did not look at conflict copies.
- **Fix:** `findStreamTarget` waits up to 15 s for that race, and then finds the file at its name or in its conflict copy.
- **Test:** `merge.txt`, `core2/tag_lost_when_rename_collides.py`.
- **Limit:** A copy that existed before this site saw the race is recognized by its content and the rename's tombstone. If it was edited since, or the old name was reused, the stream stays in history.
- **Expected failure:** `remaining/stream_misses_edited_copy_of_renamed_file.py`, for the edited copy.
