# clients-11: SQLite users who took turns made conflict copies

- **Found by:** SMB clients
- **Symptom:** Each statement after the first made a copy.
- **Cause:** A commit can write most pages, and restore earlier bytes. Reads after the first write did not count as a load.
- **Fix:** Writes by a client that has opened the file's rollback journal are updates in place.
- **Test:** "a database transaction that rewrites most pages makes no copy" in `test/scenarios/testdata/kept_evidence.txt`.
