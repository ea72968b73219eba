# operator7-6: an export to the volume's own bucket was imported without ACLs

Found by a model tester.

- **Symptom:** Every user read the exported copy of a restricted file.
- **Cause:** Nothing recorded that the prefix was an export.
- **Fix:** `export` first puts `exports/<prefix>` under the volume's prefix, and `import` skips such prefixes with a finding. An export of an earlier release is recorded by its next run.
- **Test:** `import/import_opens_export_in_same_bucket.py`, `TestDestinationOfAnExportIsSkipped`.
