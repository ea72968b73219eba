# A new pair took its standby for a lost disk

- **Found by** a model that traced needless conflict copies in pair seed 50010574.
- **Cause:** If the store was slow, the primary wrote its standby's acknowledgement before it had listed the site's disks. The rule for lost records then applied for 30 days.
- **Fix:** It answers for the standby only after that check.
- **Test:** `TestNewPairDoesNotTakeItsStandbyForALostDisk`.
