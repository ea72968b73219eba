# Seed 9107884: one save had two conflict copies

- **Found by:** the simulation at debdab3, in 1 of 9,000 seeds.
- **Symptom:** Several offices saved `plan.dwg` with a backup at once. One version ended in both `plan (conflict site3).dwg` and `plan (conflict site4).dwg`. Nothing was lost.
- **Cause,** from the trace at that commit: One office discarded a half-stored backup, which saves the other office's version again. That version got a copy among its author's names.
  It also began a queue that lost, and was stored by itself because the rest waited for a backup. The rest then left the name to it, and duplicates are only sought among the names of one site.
- **Fix:** 0dbbe24e had already let the rest replace a first part that has another site's version, without a test. With only that condition added to debdab3, the seed passes.
- **Test:** `TestRepeatedVersionOfAnotherSiteKeepsOneCopy`, which leaves both copies without the condition.
- **Limit:** The duplicate is visible until the rest is stored.
- **Expected failure for what remains:** `conflicts/waiting_queue_shows_duplicate_copy.py`.
