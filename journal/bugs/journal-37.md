# journal-37: a pair lost a damaged save although its standby had it

- **Found by:** a model's review of the journal's limits.
- **Symptom:** A save with damaged bytes on the primary's disk was dropped with a report, and the standby then dropped its intact copy.
- **Cause:** Nothing used the standby's copy.
- **Fix:** A protected primary whose upload meets the damage hands over instead. A member does that once for each save, since both copies may be damaged.
- **Cost:** A handover, which also reopens a share that `drain --disconnect` has closed.
- **Remains:** If both members were off and the damaged one serves first, its copy replaces the other.
- **Test:** `TestStandbyStoresASaveThatIsDamagedAtItsPrimary`.
- **Expected failure:** `pairs/damaged_member_replaces_intact_copy.py`.
