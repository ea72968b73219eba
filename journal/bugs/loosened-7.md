# loosened-7: two checks did not list auxiliary notices

- **Found by:** a model that audited the tests.
- **Cause:** notices had moved to `conflicts --auxiliary`, which the test of pairs and the desktop matrix did not run.
- **Fix:** both list them. Demanding none failed: 8 of 8 pair cases have one unproven save for their document (notices-1), and 2 of 574 cells one for each device of a database (notices-2). Exactly those are now allowed, and any other fails.
- **Cost:** none.
- **Test:** `conflicts/sole_editor_gets_unproven_save.py` is the expected failure for the old demand.
