# operator5-7: `import` dropped the restriction of a file that a rename had replaced

- **Found by:** a model tester of the operator's tools, as a lead.
- **Symptom:** An open file was renamed over a restricted, imported one. The key's next content was readable by everyone.
- **Cause:** The importer took earlier files' ACLs only from tombstones, and such a rename leaves none.
- **Fix:** A file that another has replaced directly counts as deleted.
- **Test:** `import_opens_file_replaced_by_rename.py`.
- **Limit:** That of [leads-13](bucket-7.md), once `gc` has deleted the name's earlier versions.
