# clients1-19: look-alike names that two offices create at once collide

- **Found by** a model tester of clients, with a micro sign and a mu.
- **Cause:** A variant name was chosen only when a client created the name. If the look-alike arrived later, the directories merged and one file became a conflict copy.
- **Fix:** The uploader moves a new file to its variant name (`replica/variant.go`), and the apply function does so for a make.
- **Test:** `races.txt`, `conflicts/racing_look_alikes_collide.py`.
- **Cost:** Directories need format version 3. A file that was also deleted or renamed before it was stored still gets a conflict name.
- **links3-2:** A model tester showed that a third site's name of the same spelling missed the variant. Its directory now merges there, and its file races there.
- **Open handles** follow the file: see [links3-1](links3-1.md).
