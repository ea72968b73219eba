# pairs-14: a late standby evicted the most used files

- **Found by** the model tester of pairs.
- **Cause:** The scan did not say which items are reused, and a pin's items were not offered again.
- **Fix:** It does, and they are.
- **Test:** `TestLateStandbyKeepsReusedFiles`.
