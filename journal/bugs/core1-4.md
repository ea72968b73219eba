# core1-4: uploads stalled while the store answered after 3 s

- **Found by** the model tester core1.
- **Cause:** The stall timeout never grew.
- **Fix:** Each stall doubles it, for reads or for writes, until a request succeeds promptly.
- **Test:** `TestStallTimeoutFollowsASlowStore`.
- **Cost:** After a hang of the store, a request can wait up to 27 s longer before it is repeated.
