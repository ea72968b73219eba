# operator6-8: `import` misses the restriction of a renamed file that was saved by temporary file

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An imported file without a descriptor was renamed, saved with a backup and restricted. The next content of its key is open to all. It is not if the root had an ACL at the first import.
- **Cause, from the code:** The save does not continue a document that has no stored DACL, so `findLastState` ignores the new file.
- **Fix:** If another file has replaced a renamed file without a descriptor, and grants less than it would inherit, `findSuccessorLimit` applies its ACL too.
- **Cost and limits:** An unrelated file that replaces it directly also restricts the next content. A further rename of the new file is not followed.
- **Test:** `access/import_opens_renamed_file_after_temporary_save.py`.
- **Last fix:** The save now continues a document that inherits its DACL, and `import` reads [its lineage](../access-lineage.md), which follows further renames. Test: `access/import_opens_successor_after_second_rename.py`.
