# clients-24: a renamed handle that lost writes is reopened

- **Found by:** a model tester of the area `clients`.
- **Symptom:** After a rename and a lost connection, the reopen succeeded and a mix was saved.
- **Cause:** The record of unflushed writes kept the old path.
- **Fix:** A rename updates the path of all the client's opens of the file.
- **Tests:** `TestReopenOfRenamedHandleWithLostWritesFails`, and `test/regression/run.py clients-24`.
