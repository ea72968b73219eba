# clients2-3: a cold read delays the saves of other files

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** While a read of an edited file waited for the store, the client's CLOSE of another file waited too.
- **Cause:** The read held the file's operation lock, which publishing the client's earlier drafts needs.
- **Fix:** The unwritten parts of a read come from the base version, without that lock.
- **Tests:** `test/regression/run.py clients2-3`.
- **Costs and limits:** A read that is partly written reads its other parts twice.
