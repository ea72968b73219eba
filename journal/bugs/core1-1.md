# core1-1: small reads hung after the MTU fell

- **Found by** the model tester core1.
- **Cause:** Acknowledged small packets kept both the timeout and the loss rate from failing the UDP path.
- **Fix:** The path also fails after six losses with no packet of their size delivered (`lossRun`).
- **Test:** `test/regression/network/small_read_hangs_after_mtu_drop.py`, and `TestLossOfAllLargePacketsBreaksThePath` for the rule.
