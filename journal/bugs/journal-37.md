# journal-37: a pair lost a damaged save although its standby had it

- **Found by:** a model's review of the journal's limits.
- **Symptom:** A save with damaged bytes on the primary's disk was dropped with a report, and the standby then dropped its intact copy.
- **Cause:** Nothing used the standby's copy.
- **Fix:** A protected primary whose upload meets the damage hands over instead. A member does that once for each save, since both copies may be damaged.
- **Cost:** A handover, which also reopens a share that `drain --disconnect` has closed.
- **Remains:** If both members were off and the damaged one serves first, its copy replaces the other.
- **Test:** `TestStandbyStoresASaveThatIsDamagedAtItsPrimary`.
- **Expected failure:** `pairs/damaged_member_replaces_intact_copy.py`.

## Second fix: no handover

The handover caused [late3-1](late3-1.md) and [late3-4](late3-4.md), and is gone (`pair/peer_repair.go`, `cache/peer_repair.go`).

- A member reads each damaged block of a blob from its peer, and verifies it with its own checksums.
- Before a session replaces a standby's old copy, the primary verifies its blobs, except those that the standby lacks or has with the same hash, and rewrites damaged blocks.
- A primary that cannot ask its peer, or opens a damaged journal, records that in `pair-state`. The peer then uploads its whole copy, as after a split, before it becomes the standby.
- **Cost:** A standby's return reads the primary's small unstored saves once more; the time was not measured. After that record, the office is unprotected until the peer has reached the store.
- **Remains:** The report of a damaged save stays after the peer has stored it. A peer that runs df049876 does none of this.
- **Tests:** `TestSaveSurvivesIfEachBlockIsIntactAtOneMember`, and `pairs/damaged_member_replaces_intact_copy.py`, which failed before.
