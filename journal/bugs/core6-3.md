# core6-3: a long upload hides the directory or file that another office gave the same name (open)

- **Found by:** A model tester of the core.
- **Symptom:** A site has an unstored file, and another office renames a directory to its name. Until the upload ends, the first site shows that directory under no name. Likewise a new directory that waits for an upload hides a stored file of its name.
- **Cause:** `showName` in `replica/view.go` puts the pending change over the stored entry of the other kind. Only the apply function gives the directory its conflict name, once the change is stored.
- **Fix:** None tried.
- **Test:** `test/regression/run.py core6-3`, an expected failure.
