# outages2-2: a 4 s outage as the primary fails blocks the takeover (open)

- **Found by** a model tester of the fix of history5-7, which caused it.
- **Showed as** a standby that had every save and did not serve without `--force`, after its primary was paused and the office's link failed for 4.2 s: 4 of 4 runs, and 0 of 4 at df049876.
- **Cause:** `mayPrimaryBeAlone` in `pair/election.go`. After an outage of about 3.7 s, formerly 5 s, the standby cannot exclude that the primary has acknowledged saves alone.
- **No fix was tried.** It is the cost of history5-7: a takeover in that interval hid acknowledged saves.
- **Test:** `outages/short_outage_after_primary_failure_blocks_takeover.py`, an expected failure.
