# journal-7: a partial save over the device's own gets no notice

- **Found by:** A model that reviewed the journal; a model tester reproduced it.
- **Symptom:** A second program of one computer overwrote a row of the first one's save.
- **Cause:** The check for a second program skipped partial saves.
- **Fix:** One that overwrites unread bytes is an unproven save, like a whole one. It still gets no copy: see [K19](K19.md).
- **Test:** The scenarios in `presumed_saves.txt` and `test/regression/run.py journal-7`.
- **Tried:** A copy instead of that notice passes the expected failure, `second_program_patch_gets_no_copy.py`. It was not kept: a sole program that loads, saves and then patches its file sends those requests, and would copy its own save each time.
