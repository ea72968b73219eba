# conflicts-14: deleting a merged conflict copy discarded a newer edit

- **Found by:** A model tester of conflicts.
- **Symptom:** A user merged a conflict copy and deleted it, just after the colleague's next edit had superseded it.
- **Cause:** No delete of a conflict copy made a copy. That rule contradicted the promise that no edit is discarded, and gave way.
- **Fix:** The delete makes a copy if the device has loaded another version of that conflict copy and not this one.
- **Test:** "deleting a conflict copy keeps the unread edit that has superseded it" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** A user who read an earlier copy of the same name within 30 days, and deletes the new one unread, must delete it twice.
