# operator8-3: import skipped other tools' keys under the prefix of an export

- **Found by:** A model that tested the operator's tools.
- **Symptom:** Those keys never appeared, and `import` exited with 0.
- **Cause:** The whole prefix was skipped.
- **Fix:** Each object there is skipped only if it has `x-amz-meta-sitefs-export`. A copy of the bucket lacks that metadata, so copied objects there are skipped as a problem. Cost: one HEAD request for each object under such a prefix, in each import.
- **Test:** `import/import_skips_other_tools_keys_under_export.py`, `TestOnlyExportedObjectsAreSkipped`, `TestExportWithoutMetadataInACopyIsAProblem`.
