# bucket-7, leads-13: `import` published content without its file's ACL

- **Found by:** a model tester of the bucket tools, and one of open leads.
- **Symptom:** The conflict copy of a restricted file, and a file that returned after a delete or a rename, were open to the directory's users.
- **Cause:** The new version always took the directory's descriptor, unless it replaced a live head.
- **Fix:** It takes the file's last descriptor, following renames. An object of a new key gets what both the directory and the file at its name allow.
- **Tests:** `TestWrittenKeyKeepsThePermissionsOfItsFile`; `import_conflict_copy_acl.py`, `import_undoes_restriction.py`.
- **Second fix:** Once `gc` had collected the name, no record of its ACL was left. The emptied tombstone, which stays in the bucket, now keeps it, and the importer reads that. Tests: `TestWrittenKeyOfACollectedFileKeepsItsPermissions`; `import_opens_collected_file.py`.
- **Cost and limits:** A deleted file's ACL stays in the bucket. It is gone if an earlier release's `gc` emptied the tombstone, or if the name was used again and `gc` has deleted the versions from before.
- **Last fix:** [The lineage](../access-lineage.md) keeps the revocations in the index, where `gc` leaves them, from format version 4 on. Test: `import/import_opens_reused_name_after_gc.py`.
