# tools1-4: `restore --delete-newer` replaced a file that was moved in over another

- **Found by** a model tester of the fixes to `restore`, on real processes.
- **Symptom.** The moved file ended under no name.
- **Cause.** The origin was checked before a replacement only with `--user`.
- **Fix.** It is checked in every restore that deletes files.
- **Test.** The regression script.
