# seeds-11: a new file replaces another office's renamed file without a copy

- **Found by:** the simulation, built to draw only its theme of renames. A scenario shows it on unchanged code. Not shown on real processes.
- **Symptom:** An office renames a file away, writes a named stream, and renames it back while a client of another office is creating a file at that name. The close replaces the returned file, which is then only in history.
- **Cause:** The base of a new file is the former file of its name. The save was compared with that as the version it was edited from. The returned file has the same data, so the save held all of their differences, which were none.
- **Fix:** A new file is compared only with the version in its device's load record.
- **Test:** `verdicts.txt`, which fails without the fix.
