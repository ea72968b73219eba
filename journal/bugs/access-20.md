# access-20: a conflict copy that nobody can read

- **Found by** the model tester of access. Two users created one name in a directory whose files belong to their creators.
- **Cause:** The copy got the intersection of two unrelated ACLs.
- **Fix:** If two different documents race for a free name, the copy keeps its own ACL. That contradicts "grants only what both grant"; the promise that protects the data holds.
- **Test:** `revocations.txt`.
