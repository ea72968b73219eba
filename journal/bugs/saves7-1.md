# saves7-1: an overtaken save drops the removed version after another gateway's ambiguous verdict

- **Found by:** A model tester of saves.
- **Symptom:** Ana and Carl have an older version open, and scanners on their devices read Ben's. Ana's save renames it aside, and Carl saves before her last step. The version that she removed gets no copy, only a report (C19).
- **Cause:** `isJudgedBy` in `vfs/removal.go` trusts the other gateway, which did not know of the race. If Carl is Ben's second device, it inherits his record, and there is no report either. It is a regression since 5ca9c28.
- **Fix:** The change that caused it is undone, so [check-7](check-7.md) is open.
- **Test:** `test/regression/run.py saves7-1`.
