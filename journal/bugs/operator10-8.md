# operator10-8: `verify` missed a damaged repeat of an entry object

- **Found by:** a model tester of the operator's tools.
- **Showed as:** the backup exited with 0, and the file was unreadable in it.
- **Cause:** a current object with the header of the indexed one counted as a copy of it.
- **Fix:** if its ETag differs, the bytes of both are compared.
- **Cost:** two reads for each such object.
- **Test:** `backup/backup_copies_corrupt_entry.py`, which failed before.
