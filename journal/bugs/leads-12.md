# leads-12: a split pair lost a revocation that raced a rename

- **Found by** the model tester of leads.
- **Cause:** `isRacing` needed two site names.
- **Fix:** A recovery marks its metadata changes with `is_diverged`.
- **Test:** `test/regression/pairs/split_pair_loses_revocation.py`.
- **Cost:** It takes effect at format version 3.
