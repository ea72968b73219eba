# operator7-3: imported files missed a revocation made during the run

Found by a model tester.

- **Symptom:** The revoked user read files that were published later.
- **Cause:** A directory's descriptor was read when the walk entered it.
- **Fix:** The descriptors are computed just before publication, from a synchronized index, which costs one more feed submission for each group and each changed key. A change of the ACL that is sequenced in between is a `changed-acl` finding with exit code 3.
- **Test:** `import/import_ignores_revocation_during_run.py`, `TestNewFilesInheritARevocationMadeDuringTheRun`.
