# operator7-4: verify dropped the damage of a file that changed during the run

Found by a model tester.

- **Symptom:** It exited with 0 after reading a corrupt chunk of a file that was renamed meanwhile.
- **Cause:** Any later generation counted as an explanation, although it may name the same packs.
- **Fix:** Only the collection of the checked version explains damaged content.
- **Test:** `damage/verify_misses_damage_of_changed_file.py`, `TestDamageOfAFileThatChangesDuringTheRunIsFound`.
