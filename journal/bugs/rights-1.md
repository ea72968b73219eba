# rights-1: restore returned a file to its former owner

- **Found by:** A model that tested access rights.
- **Symptom:** After an administrator took ownership, restore, recover and keep copy made the former owner the owner again, who then rewrote the ACL.
- **Cause:** The result began as the old version's descriptor, and a later one with the same DACL was skipped.
- **Fix:** It begins as the file's present descriptor, from which older ones only take rights (`merge.RestrictPresent`). A restore or resolution is refused if that descriptor changes while it runs.
- **Test:** `test/regression/access/restore_returns_former_owner.py`.
