# core4-3: an undo after several saves makes a needless copy (open)

- **Found by:** A model tester of the core.
- **Symptom:** A file's only editor reads it twice, saves an edit many times, and then withdraws it and makes another. The last version with that edit gets a copy.
- **Cause:** The requests and the contents equal those of two programs that each loaded the file ([K19](K19.md)).
- **Fix:** None. Any limit on the number of saves would discard the second program's edit beyond it.
- **Test:** `stale_saves/undo_after_several_saves_makes_copy.py`, an expected failure.
