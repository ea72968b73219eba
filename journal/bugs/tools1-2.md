# tools1-2: `restore` undid a revocation if the deleted name had been reused

- **Found by** a model tester of the fixes to `restore`, on real processes.
- **Symptom.** A file that was deleted before its directory was restricted came back with its old ACL.
- **Cause.** The fix of backups1-5 counted a delete only if it was the last change of its name.
- **Fix.** Every delete counts that is not a step of a save.
- **Test.** The regression script.
