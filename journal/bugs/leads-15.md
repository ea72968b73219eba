# leads-15: a member with a damaged index outranked its intact peer

- **Found by** the model tester of leads.
- **Cause:** The election did not know that an index was lost.
- **Fix:** A member checks its index when it starts. It then loses the tie, or hands over as in [pairs-4](pairs-4.md).
- **Test:** `TestMemberWithTheIndexServesInAnOutage`.
