# clients-16: a lease outlasts a local save

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A client kept read caching of the previous version.
- **Cause:** An open of the superseded version joined an existing lease without lowering it.
- **Fix:** Such an open breaks its lease.
- **Tests:** `TestReaderOfPreviousVersionLosesEarlierLease`, and `test/regression/run.py clients-16`.
