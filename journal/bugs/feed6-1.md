# feed6-1: `import` gave a key's next content to a user who could not read the deleted file

- **Found by:** a model tester of recent fixes, as a regression of [operator6-3](operator6-3.md).
- **Symptom:** A user with only write and delete rights deleted an imported file and created its name again. The key's next content went into that user's file, whose ACL an owner may change.
- **Cause:** `keepRecreatedOwner` ignored every change of owner under an equal DACL.
- **Fix:** It ignores the change only if the DACL alone gives the new owner every right that ownership gives.
- **Cost:** Otherwise the content goes to a conflict name, so part of operator6-3 is open again.
- **Test:** `access/import_gives_content_to_recreating_owner.py`.
