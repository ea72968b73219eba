# staff-6: a file that a Mac deleted while it was open could not be found

- **Found by:** a model tester.
- **Showed as:** Deleted had no match for it.
- **Cause:** its rename to a `.smbdelete` name counted as a move.
- **Fix:** that rename counts as the delete, with a delete's check of access.
- **Cost:** none.
- **Test:** `portal/deleted_while_open.py`, which failed before.
