# core2-5: a named stream is lost when the rename that it should follow collides

- **Found by** a model tester of the core. One office renamed a file to a name that a cut-off office also saved, and that office tagged the file under its old name.
- **Cause:** The search for the renamed file used the view, in which the pending save hides it, and did not look at conflict copies.
- **Fix:** `findStreamTarget` waits up to 15 s for that race, and then finds the file at its name or in its conflict copy.
- **Test:** `merge.txt`, `streams/tag_lost_when_rename_collides.py`.
- **Remainder:** A copy that was edited, or whose old name was reused, was missed. [seeds-8](seeds-8.md) fixes that at format version 3, and has the limits. `streams/stream_misses_edited_copy_of_renamed_file.py` shows it.
