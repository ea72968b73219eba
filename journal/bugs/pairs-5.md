# pairs-5: "protected" did not wait for the cache

- **Found by** the model tester of pairs.
- **Cause:** The status ignored the scan of the cache.
- **Fix:** The office is unprotected until the standby has been offered every item. Failures and stops still cause a takeover before that.
- **Test:** `TestProtectionIncludesTheCache`.
- **Cost:** With a large cache, `pair status --wait` can take hours, and `pair takeover` is refused meanwhile.
