# tools2-6: `import` omitted a finding for a deleted directory whose name a file has

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The directory returned as `name (conflict import)`, and no finding said so.
- **Cause:** The importer looked for a file only if it made a new directory.
- **Fix:** It also looks when the first written key brings a removed directory back.
- **Test:** `import_omits_finding_for_deleted_directory.py`.
