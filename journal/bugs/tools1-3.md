# tools1-3: `restore` deleted a renamed file whose old name was open

- **Found by** a model tester of the fixes to `restore`, on real processes.
- **Symptom.** The old path was skipped for its flushed data, and the new one was deleted.
- **Cause.** The check of the origin did not know that reason to skip.
- **Fix.** It does.
- **Test.** The regression script.
