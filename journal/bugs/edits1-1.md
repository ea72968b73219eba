# edits1-1: a reused directory name got copies of another project

- **Found by:** A model tester of the fixes for stale editors.
- **Symptom:** Reusing `New folder` put conflict copies of the previous project's files into the next.
- **Cause:** A regression of the fix for conflicts-13, which judged whatever the former directory held, for 30 days.
- **Fix:** A live file counts only if its version was there when the directory left the path, and only for an hour.
- **Test:** "a reused name does not replace what was saved after its directory left" in `test/scenarios/testdata/replaced_directories.txt`.
