# clients2-4: a Linux descriptor mixes versions after its machine appends

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** After a colleague's save, a restart and a local append, a reopened descriptor read half of each version.
- **Cause:** A reconnect accepted any data that its client had written last ([clients-7](clients-7.md)).
- **Fix:** The server remembers which other client's data a client last opened for writing, and refuses the reconnect of an earlier handle that had different data.
- **Second fix:** That table is in memory. So such an open also marks the client's older read-only handles in the write table, which survives a restart.
- **Tests:** `TestReconnectFailsAfterOwnAppendToAnotherClientsSave`, and `test/regression/run.py clients2-4`.
- **Costs and limits:** The table in memory holds at least 32,768 files, and the write table `maxOpenRecordCount` handles.
