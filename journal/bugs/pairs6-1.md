# pairs6-1: a primary with a slow store did not notice its successor

- **Found by:** a model's test of pairs.
- **Symptom:** With the members' link down and puts that took over 0.6 s, the former primary went on serving beside its successor.
- **Cause:** Its put of the pair's record was refused only after the loop had hedged with the next put. That refusal was ignored, so the record was never read.
- **Fix:** A refusal makes the next request a read, whenever it arrives.
- **Test:** `TestPrimaryWithASlowStoreNoticesItsSuccessor`.
