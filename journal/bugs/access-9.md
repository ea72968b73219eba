# access-9: restores and conflict copies publish files that are private by inheritance

- **Found by** the model tester of access, with imported files under a restricted directory.
- **Cause:** An absent descriptor was replaced by the other one instead of being resolved.
- **Fix:** Both callers resolve the inherited descriptor first. A copy goes on inheriting only if both files do.
- **Test:** `TestRestoreKeepsTheRevocationsOfADirectory` and `revocations.txt`.
