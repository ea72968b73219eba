# K25: half a transaction of a database without locks is published (open)

- **Found by:** a model's review of the journal and tests of 3c69b17.
- **Symptom:** Another office reads a flushed page of an open transaction, unless the engine locks, denies readers or names its journal as SQLite does.
- **Why it stays:** The requests are those of an editor that saves by FLUSH and keeps a swap or recovery file open beside the document. That save must reach the other offices within seconds. Treating every open sibling as a journal would hide it for 20 s after each write, and would still publish a transaction that pauses for longer. What other offices get is a state that the engine has flushed, with its journal published before it, as after a crash on any file server.
- **Tests:** `test/regression/run.py K25`, as an expected failure.
- **Tried and undone:** Hiding the flush for 20 s while a sibling with the file's name and one of five suffixes is open for writing. The script passed, but that is only a longer list of names: a general rule would hide a busy log beside its `.lck` file for as long as it is written. No test of that was run.
