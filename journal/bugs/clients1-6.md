# clients1-6: a failed server-side copy saves zeros

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** CLOSE succeeded after the copy's source could not be read.
- **Cause:** Only a failed write recorded a refusal.
- **Fix:** The SMB server records the failed request. See [assumptions-2](assumptions-2.md).
- **Tests:** `test/regression/run.py clients1-6`.
