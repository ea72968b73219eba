# operator1-16: `export --sidecars` omitted those of the exported directory

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Its descriptor and named streams were missing.
- **Cause:** The walk visits only what is beneath its start.
- **Fix:** They are written as `::security` and `:STREAM`.
- **Tests:** `TestExportedDirectoryHasItsOwnSidecars`; `export_omits_acl_of_top_directory.py`.
