# operator6-3: under a restricted root, a later key loses the name of a file that was deleted and created again (open)

- **Found by:** a model tester of the operator's tools.
- **Symptom:** As in [feed5-2](feed5-2.md), the later content goes to `name (conflict import)`.
- **Cause:** The imported file has a stored descriptor, whose owner differs from the new file's. `Restrict` adds an entry, and `hasMoreLimits` compares bytes.
- **Test:** `operator6/import_after_recreation_loses_name.py`, an expected failure.
