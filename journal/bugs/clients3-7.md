# clients3-7: a lease survives an overlapping save

- **Found by:** a model tester of the area `clients3`.
- **Symptom:** A client kept caching its own save after a colleague's overlapping one had taken the name.
- **Cause:** Only writes broke leases, and that lease was granted after the last.
- **Fix:** A flush or close breaks the leases of the opens whose working copy it has overtaken.
- **Tests:** `test/regression/run.py clients3-7`.
