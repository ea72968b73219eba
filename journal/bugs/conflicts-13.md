# conflicts-13, other-1: replacing a directory skipped the check for stale saves

- **Found by:** A model tester of conflicts, and one of public reports.
- **Symptom:** A stale device removed and recreated a directory, or swapped a package in. The colleague's file got no copy. Nor did it if the directory was replaced and its parent renamed.
- **Cause:** A save was judged only against its own directory ID, and former directories were found only by the whole path.
- **Fix:** The gateway records which directory a user took from a name. That user's first save at the path, and each file of a directory renamed onto it, is judged against the former file. Paths are also indexed from their three nearest ancestors.
- **Test:** "a stale device removes a directory and makes it again", "a stale device swaps a directory in", "a record outlasts a new directory and a rename of its parent" in `test/scenarios/testdata/replaced_directories.txt`.
- **Cost and limits:** A new file costs one local lookup for each ancestor. A rename onto a name that the user has vacated lists the subdirectories that both trees have. An ambiguous replacement is retained, but not marked.
