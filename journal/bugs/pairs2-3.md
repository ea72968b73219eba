# pairs2-3: a full disk of the primary in a store outage closes the office (partly fixed)

- **Found by** a model tester.
- **Cause:** A protected primary whose key-value store waited for space exited after 5 s. In an outage its standby cannot take over without a handover, and then needed `--force`.
- **Fix:** It exits only under the condition that also applies to a failed disk (`canStandbyTakeOver`), and otherwise waits for space or the store. The probe of the free space no longer waits behind a sync that the full disk blocks.
- **Open:** The primary starts a handover after 20 s, but its site cannot close while a store waits for space. Until the disk has space or the outage ends, neither member serves. To use `--force`, end the primary's process first.
- **Test:** `TestProtectionOutlastsThePutThatRecordsIt` checks the condition. `full_disk_in_outage_closes_office.py` is an expected failure. It delays the handover until the primary has stalled, since an earlier one succeeds.
