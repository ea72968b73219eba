# history6-2: a restored pair served old versions in an outage

- **Found by** the model tester of recorded histories.
- **Cause:** A copy was recognized by the run file that the journal names, which for a standby is on the primary's disk. A successor also skipped the wait for the store.
- **Fix:** Each member has an empty file `disk-identity`, whose identity is in `pair-state`. If they differ at a start, the member creates `restored-copy`.
  Members announce that marker. A standby takes on its primary's, and drops its own once it is current with a primary that has none. A successor with the marker waits for the store.
- **Limit:** A backup that df049876 wrote has no such identity.
- **Tests:** `TestRestoredPairWaitsForTheStore` and `pairs/restored_pair_serves_old_version_in_outage.py`.
- **Expected failure:** `pairs/block_images_serve_old_version_in_outage.py`, with the cause of [restore-1](restore-1.md).

## Built and not kept

That of [restore-1](restore-1.md#built-and-not-kept). The script passed, with the same cost.
