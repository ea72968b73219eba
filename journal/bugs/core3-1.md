# core3-1: a stale save that first removed the file discarded the saver's own other edit

- **Found by:** A model tester of the core.
- **Symptom:** A colleague renamed the saver's other file onto the name, or a gateway updated the saver's conflict copy. A stale save by a delete or a rename aside then left that edit under no name, with no report.
- **Cause:** Removing data that the same device had written counted as replacing nothing, so the load record was never read. An unread append to a colleague's version hid that version in the same way.
- **Fix:** For five minutes after such a removal, a save is judged against the removed version if the device's record shows another one. That also holds in a directory that was replaced.
- **Test:** `stale_saves/stale_save_removes_own_other_edit.py`, and two scenarios "a stale save that first ..." in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost:** One more lookup of the record when a device reuses a name that it has just removed.
