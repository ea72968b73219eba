# saves6-8: a stale increment leaves a mix of two versions under the name (open)

- **Found by:** A model tester of saves.
- **Symptom:** A stale increment lands inside a colleague's longer version. That gets a copy, but the name has the mix, and no file has the stale editor's document.
- **Cause:** `judgePatch` only copies the replaced version. The write is not applied to the version that the device has loaded.
- **Fix:** None tried.
- **Test:** `test/regression/run.py saves6-8`, an expected failure.
