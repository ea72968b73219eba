# pairs-4: a restart in an outage closed the office

- **Found by** the model tester of pairs. Neither member served, and both said "protected".
- **Cause:** A standby whose index was behind became primary. Its rebuild marker was replicated, so the member with the complete index waited too.
- **Fix:** The marker names its disk. A primary that is behind is unprotected, and hands over to a standby whose index was current in the last session that served clients (`hasIndexOf`, `isStandbyPreferred`).
- **Test:** `TestMemberWithTheIndexServesInAnOutage` and `TestOutdatedIndexDoesNotReplaceALostOne`.
