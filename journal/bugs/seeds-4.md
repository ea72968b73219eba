# seeds-4: a renamed file returned to its old name after a restart

- **Found by** seed 80000287 with pairs, at ab49c559. The takeover in it was an orderly handover, and any restart does the same.
- **Symptom:** Every site saw the old name of a renamed file go, and then come back with the same version.
- **Cause:** The rename's tombstone was stored, but the gateway stopped before it knew. Meanwhile another site had deleted the new name, so the restarted gateway restored the source ([leads-3](leads-3.md)).
  That put lost to the tombstone, and was renewed like any put that is not racing. A renewal skipped the rule that gives a late source a conflict name.
- **Fix:** `renewAttempt` leaves such a put to be planned again.
- **Test:** `test/scenarios/testdata/late_rename_source.txt`. The restart must precede another site's resolution of the put, so it tries nine delays, of which about five failed in each run.
- **Cost:** None.
