# pairs2-1: neither member served after a store outage with a failed peer link

- **Found by** a model tester. It is a regression of the second fix of [K22](K22.md).
- **Cause:** The standby's claim reached the store after the outage. The standby ignored it, because the primary might have gone on alone, and the primary yielded to it.
- **Fix:** The standby replaces a claim that it has withdrawn by a record that names the former primary (`is_claim_withdrawn`). A primary that has not read the claim goes on, and one that has yielded claims again, unless its disk is an old image.
- **Test:** `TestPrimaryServesAfterALateClaim`, `TestDecideAction` and `late_claim_closes_office.py`.
- **Cost:** A primary that has read the claim stops until it reads the withdrawal, normally within 10 s.
- **Limit:** Only the process that made the claim knows that it never served on it. If it ends before the withdrawal, the office needs the peer link or `pair takeover --force`.
- **Second fix:** `pair-state` now records the withdrawn claim, so a restarted standby withdraws it too. It costs one write of that file. Test: `TestRestartedStandbyWithdrawsItsLateClaim`.
  A standby that never returns still leaves its primary to `--force`, since the primary cannot know that it has not served.
- **Expected failure:** `pairs/lost_standby_leaves_late_claim.py`.

## Built and not kept

A primary that does not hear its peer ignores a recorded claim. The script passed, but `TestPrimaryWithASlowStoreNoticesItsSuccessor` then had two primaries, and three more tests failed. Limited to a primary that already serves alone, it did not pass the script.
