# tools2-2: `restore` reverted the edits of a newer file

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Without `--delete-newer`, a file as in [tools2-1](tools2-1.md) lost its later edits to history. A regression from [operator-15](operator-15.md).
- **Cause:** The restore looked for a source that was never stored even if it would have kept the file.
- **Fix:** It looks only if it would otherwise delete the file.
- **Test:** `restore_reverts_newer_file.py`.
- **Cost and limits:** Without `--user` or `--delete-newer`, a file that did exist under an unstored name is listed as kept.
- **With `--delete-newer`:** Later edits go to history as requested, whether or not the file existed. The restore keeps the file with its first content, but claimed that it "was named" so at that time. It now states the doubt of tools2-1. Test: `delete_newer_claims_file_existed.py`.
