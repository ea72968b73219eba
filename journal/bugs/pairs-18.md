# pairs-18, leads-11: a deferred conflict copy was never made

- **Found by** the model testers of pairs and of leads, after a split and after `drain --disconnect`.
- **Cause:** The backlog did not count the reviews of saves.
- **Fix:** A save counts as pending until its review has ended.
- **Test:** `TestReviewAtTheIsolatedMemberIsCompleted` and `TestDrainWaitsForAReview`.
- **Cost:** After an outage, a drain can take about 10 s longer.
