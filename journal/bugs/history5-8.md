# history5-8: `drain` succeeds while closed appends are only a draft

- **Found by:** a tester (a model).
- **Showed as:** after `drain` and a lost disk, the file had 8 of 20 rows.
- **Cause:** the limit on a log's versions keeps closed appends as a draft, which `drain` counted as stored.
- **Fix:** `drain` waits for the version of such a draft.
- **Cost:** `drain` can take about 10 s longer.
- **Test:** `administration/drain_leaves_closed_appends_out.py`.
