# check-8: needless copies in checks on an overloaded machine (open)

- **Found by:** the rolling upgrades of `test/admin` and the recorder, which ran beside each other and the 1,000-fault check, at a load average of 60 to 120.
- **Rolling upgrades:** 4 of 10 failed at 3f1a67f. Three had needless copies that fit [check-7](check-7.md), and one a copy with the wrong site's name. Nothing was lost.
  42 further runs, built to log the caller of each copy, all passed, also under processor and disk load.
- **Recorded history:** With `--seed 70005` at 3f1a67f, 1 of 783 cases was flagged: a temporary file had two copies, one with the wrong site's name. It had 5,092 saves and 32 faults.
- **Fix:** None tried.
- **Test:** None shows it reliably.
- **With an upgrade from 9e351ba:** The test failed in one of six runs, at d3b7ad09 and a load average of about 80, with 993 saves and no loss. It was not traced, and resembles [check-7](check-7.md):
  `P2 needless conflict copy: file000 (conflict site02).dwg holds [save at site02, style backup], which lost no collision`.
- **Again:** At ae41e1ff the rolling upgrade failed with 2 needless copies among 106, in 908 saves, and lost nothing. It had passed at 59f3ab26 and 8c439cb4. The copies were not traced.
