# check-8: needless copies and reports in checks on an overloaded machine (open)

- **Found by:** the rolling upgrades of `test/admin`, the desktop matrix and the recorder, which ran beside each other and the 1,000-fault check, at a load average of 60 to 120.
- **Rolling upgrades:** 4 of 10 failed at 3f1a67f. Three had needless copies that fit [check-7](check-7.md), and one a copy with the wrong site's name. Nothing was lost.
  42 further runs, built to log the caller of each copy, all passed, also under processor and disk load.
- **Desktop matrix:** At 2bf1e41, 6 of 1,652 cells had a needless report, all of a travelling editor. Those 54 cells passed at 3f1a67f, on tmpfs.
  The suspect is a load record that reaches the next office late, since it now waits for a sync ([seeds-10](seeds-10.md)).
- **Recorded history:** With `--seed 70005` at 3f1a67f, 1 of 783 cases was flagged: a temporary file had two copies, one with the wrong site's name. It had 5,092 saves and 32 faults.
- **Fix:** None tried.
- **Test:** None shows it reliably.
