# feed5-1: `import` drops an inherited restriction if an open file has taken the name

- **Found by:** a model tester, in a review of a9bfc1f.
- **Symptom:** An imported file in a restricted directory was moved to a subdirectory, and an open file was moved to its name. The key's next content was readable by everyone. Before a9bfc1f, this needed a rename over the file or within its directory.
- **Cause:** `computeInheritedLimit` returns no limit if both directories give the same access, and `applyFileAccess` applies that of the directory only if the name is free.
- **Fix:** If the file at the name has a descriptor of its own, the inherited one of the file that left limits it too.
- **Test:** `access/import_opens_file_archived_in_restricted_directory.py`.
