# links3-4: a restriction lands on a new file at the old name

- **Found by** a model tester. A user renamed a file, restricted it, and within a minute renamed a new file to the old name.
- **Cause:** That looked like a save with a backup, so the new file continued the document and got its revocation.
- **Fix:** If the same device renamed the original away and it has been restricted since, the new file is another document. After another user's rename it still gets the revocation.
- **Test:** `revocations.txt`, `links3/acl_lands_on_file_renamed_to_old_name.py`.
