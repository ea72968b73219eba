# clients-26: a listed file cannot be opened

- **Found by:** a model tester of the area `clients`.
- **Symptom:** After a remote rename, an unflushed write listed the old name, but a read-only open failed.
- **Cause:** Any dirty working copy made the name exist, although readers get only flushed data.
- **Fix:** `reservesName` decides both: the name returns with the flush or close.
- **Tests:** `TestOldNameIsListedOnlyOnceItOpens`, and `test/regression/run.py clients-26`.
