# pairs2-3: a full disk of the primary in a store outage closes the office

- **Found by** a model tester.
- **Cause:** A protected primary whose key-value store waited for space exited after 5 s. In an outage its standby cannot take over without a handover, and then needed `--force`.
- **Fix:** It exits only under the condition that also applies to a failed disk (`canStandbyTakeOver`), and otherwise waits for space or the store. The probe of the free space no longer waits behind a sync that the full disk blocks.
- **Second fix:** The handover waited for a site that cannot close until the disk has space. A protected primary now abandons its term instead: it stops answering, fails its syncs, and announces that it has left,
  after which the standby serves as after any handover. It does the same if its disk stalls for 10 s in an outage.
- **Test:** `TestDecideAction`, `TestProtectionOutlastsThePutThatRecordsIt` and `full_disk_in_outage_closes_office.py`, which delays the handover until the primary has stalled.
- **Cost:** Clients see a failure, not an orderly handover, so their unflushed writes fail. The former primary shows as stopping until its disk has space.
