# outages2-2: a 4 s outage as the primary fails blocks the takeover

- **Found by** a model tester of the fix of history5-7, which caused it.
- **Showed as** a standby that had every save and did not serve without `--force`, after its primary was paused and the office's link failed for 4.2 s: 4 of 4 runs, and 0 of 4 at df049876.
- **Cause:** `mayPrimaryBeAlone` in `pair/election.go`. After an outage of about 3.7 s, formerly 5 s, the standby cannot exclude that the primary has acknowledged saves alone.
- **Fix:** If the standby has lacked the store for less than 5 s, it trusts its copy again once the record has been unchanged for 10 s (`mayTrustCopyAgain`). A primary that went on alone and reaches the store has replaced the record by then.
  Any other has failed or is isolated, as in every takeover.
- **Cost:** That takeover comes 10 s after the outage, where df049876 needed about 1 s. A primary that goes on alone and fails before its first put leaves its last saves hidden until it returns.
- **Tests:** `TestStandbyServesAfterABriefOutage`, and `outages/short_outage_after_primary_failure_blocks_takeover.py`, which failed without the fix. `TestStandbyNeverServesAfterItsPrimaryWentOnAlone` now also checks 20 s later.
