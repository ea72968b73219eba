# pairs-12: the return to one gateway blocked garbage collection

- **Found by** the model tester of pairs.
- **Cause:** The gateway registered under another disk ID, and nobody answered for the standby.
- **Fix:** `Detach` keeps the member's ID, and answers for a standby that stopped in order with nothing of its own.
- **Test:** `TestSingleGatewayAnswersForItsFormerStandby`.
