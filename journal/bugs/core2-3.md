# core2-3: another office's wrong clock made `restore` choose wrong versions

- **Found by:** a model tester of the core.
- **Symptom:** With a clock 4 minutes ahead, `restore --at` chose a version from two saves earlier. With one 4 minutes behind, `--user` left a file encrypted and exited with 0.
- **Cause:** A version has only the time of the gateway that saved it.
- **Fix:** A restore takes the clock offsets that the gateway estimates from the sites' statuses. It skips, and names, each file with a version that an offset of 10 s or more puts on the other side of the time. Correcting the times was rejected, since the offset at the time of a save is unknown.
- **A clock that has been corrected since** left no evidence in that estimate. A restore now also compares the statuses within 20 s of its time with the store's times of their feed batches (`feed/clock_errors.go`).
- **Tests:** `wrong_clock_misleads_restore.py`, `corrected_clock_misleads_restore.py`.
- **Cost and limits:** Those files need an earlier time or the dashboard. Each restore first reads 40 s of the feed, for at most 20 s. A past error still leaves no evidence if the site sent no status in those 40 s, if `gc` has trimmed them, or if every site had it, which looks like a wrong clock of the store.
- **Second fix:** Those files are skipped in the last case too; see [provenance](../provenance.md). Tests: `only_clock_misleads_restore.py`, `TestClockErrorOfTheOnlySiteIsFound`.
- **Expected failure for what remains:** `restore/later_clock_error_misleads_restore.py`. The gateway with the wrong clock starts 22 s after the time of the restore, and the file stayed encrypted.

## Errors are recorded

- **Fix:** A gateway compares its clock with the response to each put of its status object, and every later status lists its last 16 errors. A restore skips the files that those misdate.
- **Cost:** up to about 500 bytes in a status, and one more status when an error begins.
- **Test:** `restore/later_clock_error_misleads_restore.py`, which failed before, and `TestOnlyAProvenClockErrorStartsAPeriod`.
- **What remains:** an error that begins and ends while its office is cut off, or between two comparisons, leaves no evidence anywhere.
- **Expected failure for what remains:** `restore/clock_error_in_outage_misleads_restore.py`.
