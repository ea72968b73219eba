# windows-9: a read and a flush hide a stale whole save

- **Found by:** A model tester with a scripted Windows client.
- **Symptom:** An editor read the file, flushed the first part of a stale save and wrote the rest. Nothing was reported.
- **Cause:** After its own flush the handle counted as taking turns, and the series of parts omitted the bytes that were read.
- **Fix:** Only another device's save starts turns, and after a load the series holds every written byte.
- **Test:** `TestEveryStaleSaveIsKept` and `test/regression/run.py windows-9`. See [proof for stale saves](../stale-save-proof.md).
