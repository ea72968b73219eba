# clients7-5: a restart fails a server-side copy

- **Found by:** A model tester of SMB clients.
- **Symptom:** The copy got `OBJECT_NAME_NOT_FOUND` although its handles were reclaimed.
- **Cause:** The open's record lacked the resume key.
- **Fix:** It has it. Cost: one record for each request of a key.
- **Test:** `test/regression/run.py clients7-5`.
