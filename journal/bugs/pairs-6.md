# pairs-6: a returning member reported its peer's backlog as lost

- **Found by** the model tester of pairs.
- **Cause:** A recovery took the peer's last status for that of a lost disk.
- **Fix:** A recovery only reveals stored puts (`checkDivergedDisk`).
- **Test:** `TestReturningMemberReportsNoLostChange`.
