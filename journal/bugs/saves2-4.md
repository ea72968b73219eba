# saves2-4: SQLite's persistent journal gets conflict copies

- **Found by:** a model tester of the area `saves2`.
- **Symptom:** Two Linux machines that took turns on a database with `journal_mode=PERSIST` left copies of its journal.
- **Cause:** Each rewrote the other's finished journal without reading it, which looked like a stale save.
- **Fix:** A journal whose header is zeroed by a client that has the database open for writing counts as updated in place.
- **Tests:** `test/regression/run.py saves2-4`.
