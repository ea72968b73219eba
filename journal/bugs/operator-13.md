# operator-13: a tag between two saves made a copy at format version 1

- **Found by:** A model tester of the operator's tools.
- **Symptom:** A lone user got a conflict copy of her own save.
- **Cause:** Format 1 stores no data ID, and a tag did not update the load record.
- **Fix:** At that version it does.
- **Test:** `test/regression/operator/format1_tagged_saves_make_conflict_copies.py`.
