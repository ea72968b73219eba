# flake-20: a test of a pair's epoch failed in 3% of its runs

- **Found by:** `make test` on 2 cores. The case was `standby regains the store as it loses the primary` of `TestEpochContinuesOnAtMostOneMember`.
- **Cause:** the test cut the link and restored the store at one instant, and a read that is already waiting delivers one more heartbeat. If that one announced the store's return, the primary ended its epoch.
  That is the safe result, since the standby might then continue it, but the case demands that the primary does.
- **Fix:** the store returns two heartbeats after the cut. The product is unchanged. 10 of 300 runs failed before, and 0 of 500 after.
- **Test:** `TestStandbyThatRegainsTheStoreAtTheSplitContinuesNoEpoch` keeps the old timing, and its demand on the standby.
