# operator5-2: `import` drops an inherited restriction if the file's directory was made again

- **Found by:** a model tester of the operator's tools, with random imports.
- **Symptom:** `hr` was restricted after its import and then deleted. Another user makes `hr`, and reads the old file's key once that is written again.
- **Cause:** `findLastDescriptor` in `internal/tools/importer/access.go` assumes that a deleted file was in the directory of the update. So one without a descriptor inherits from the new directory only.
- **Fix:** It starts from the directory of the tombstone. A file without a descriptor gets only what it inherits both there and in the new directory (`computeInheritedLimit`).
- **Test:** `import_drops_inherited_restriction.py`.
