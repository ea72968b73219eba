# core6-3: a long upload hides the directory or file that another office gave the same name

- **Found by:** A model tester of the core.
- **Symptom:** A site has an unstored file, and another office renames a directory to its name. Until the upload ends, the first site shows that directory under no name. Likewise a new directory that waits for an upload hides a stored file of its name.
- **Cause:** `showName` in `replica/view.go` puts the pending change over the stored entry of the other kind. Only the apply function gives the directory its conflict name, once the change is stored.
- **Fix:** If the collision lasts 5 to 10 s, the uploader renames the directory to its conflict name (`resolveCollisions`).
- **Test:** `directories.txt`, `open_files/pending_change_hides_other_kind.py`.
- **Cost:** That is an ordinary rename. If a user renames the directory at the same moment, the first applies and the other is reported.
