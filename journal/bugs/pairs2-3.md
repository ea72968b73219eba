# pairs2-3: a full disk of the primary in a store outage closed the office

- **Found by** a model tester.
- **Cause:** A protected primary whose key-value store waited for space exited after 5 s. In an outage its standby cannot take over without a handover.
- **Fix:** It exits only under the condition that also applies to a failed disk (`canStandbyTakeOver`). Otherwise it waits, and hands over when its disk has been full for 20 s.
- **Test:** `full_disk_in_outage_closes_office.py`, `TestProtectionOutlastsThePutThatRecordsIt`.
