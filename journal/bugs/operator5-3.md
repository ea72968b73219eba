# operator5-3: `import` opens a directory that was deleted with its restricted parent

- **Found by:** a model tester of the operator's tools, with random imports.
- **Symptom:** The imported `payroll` was moved to `hr/salaries`, where it inherited a restriction, and `hr` was deleted. New and rewritten keys then appear in `/salaries`, readable by everyone.
- **Cause:** If the last parent is removed, `findDirectory` in `internal/tools/importer/directories.go` takes the parent of the key instead. `deferReplacement` limits access only by the removed directory's own descriptor, which is empty.
- **Fix:** A removed directory without a descriptor counts as having what it inherits both from its last parent and from the new one.
- **Test:** `import_opens_directory_of_deleted_parent.py`.
