# backups1-6: `restore` refused an intact version

- **Found by** a model tester of the fixes to `restore`, on real processes.
- **Symptom.** It was skipped because another file with equal bytes was damaged. The fix of leads-16 caused this.
- **Cause.** Reports were matched by hash alone.
- **Fix.** They are matched by hash and entry key.
- **Test.** The regression script.
