# core6-8: an ordinary collision is also reported as an access conflict

- **Found by:** A model tester of the core.
- **Symptom:** Two users, neither of whom owns a document, save it by temporary file in two offices. Beside the conflict copy, `sitefs conflicts` says that two sites changed the access rights.
- **Cause:** Each temporary file has its own owner, and `mergeDescriptors` in `merge/access.go` counts two changes of the owner as inexact.
- **Fix:** From format version 4, an owner that only a save by temporary file has set may be dropped without a report. The merged descriptor is the same.
- **Test:** `test/regression/run.py core6-8`.
