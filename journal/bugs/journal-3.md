# journal-3: unpacked content removes a copy or a notice

- **Found by:** A model that reviewed the journal.
- **Symptom:** Stale saves of archives counted as current, or got only an auxiliary notice.
- **Cause:** Unpacked content could outweigh packed content and load records, and a likely result was only auxiliary.
- **Fix:** It reduces a copy only to a listed notice, and a likely result is listed. It spares a notice only if it holds every change by the rules of [journal-4](journal-4.md), and nothing else shows an older version. Cost: every Blender turn without a lock file is listed.
- **Test:** `TestEveryDecisionMeetsTheTable`, `TestTurnFarFromADeletionIsCurrent`.
