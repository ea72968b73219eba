# conflicts-6: a rename counted as a load

- **Found by:** A model tester of conflicts.
- **Symptom:** A user renamed a conflict copy onto its original, or moved a file to `E2024001`. The stale editor then replaced it with no copy.
- **Cause:** The renamer's record named the renamed version, except in one case, which a temporary-looking name switched off.
- **Fix:** A rename keeps the evidence of its source and of its destination, under any name. It also keeps the arrival time, so a rename and a delete no longer bypass the 30 s rule.
- **Test:** "renaming a conflict copy onto its original is no load", "an editor that follows a rename to a temporary-looking name stays stale", "a rename does not hide that a deleted version had just arrived" in `test/scenarios/testdata/kept_evidence.txt`.
