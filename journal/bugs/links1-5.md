# links1-5: a tag by an old path created an empty file

- **Found by:** A model tester of links.
- **Symptom:** Writing a named stream of a renamed directory by its old path made a file there and ended the alias.
- **Cause:** A regression of the fix for conflicts-5: the alias gave way to any create.
- **Fix:** It does not give way to that of a named stream.
- **Test:** "a tag by the old path reaches the renamed directory" in `test/scenarios/testdata/old_paths.txt`.
