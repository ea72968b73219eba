# operator7-17: the cut-over misses an edit that kept the size and write time

- **Found by:** a tester (a model).
- **Showed as:** `migrate` exited with 0 and kept the old bytes.
- **Cause:** equal metadata was taken for equal data. Samba reports no change time of its own.
- **Fix:** a run reads every source file and compares its hash. `--quick` skips that, and exits with 3. Cost: the cut-over reads the whole source.
- **Test:** `migration/migration_misses_edit_of_equal_size.py`.
