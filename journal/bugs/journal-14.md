# journal-14: the files of one database can come from two offices

- **Found by:** A model, from the journal.
- **Symptom:** Two offices write both files of a database, and close them in an interleaved order. One name gets the first office's version, and the other name the second's.
- **Cause:** Each name resolves its race alone.
- **Expected failure for what is open:** `databases_and_logs/files_of_one_database_come_from_two_offices.py`.
