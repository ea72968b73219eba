# other-5: a reload on a notification makes a copy (open)

- **Found by:** A model tester of public reports.
- **Symptom:** An editor that reloads as soon as it is notified gets a copy at each turn, unless its content shows the newer version.
- **Cause:** That read cannot be told from a previewer's.
- **Fix:** None. Counting it as a load was tried, and left 8 copies missing in the 57 cells of the desktop matrix that have a notification. A needless copy is the lesser error. The reported copies of plain text were not investigated; the matrix has none.
- **Test:** `test/regression/stale_saves/reload_on_notification_makes_copy.py`, an expected failure.
