# K16: an ambiguous save makes no copy (open, now reported)

- **Found by:** The desktop matrix.
- **Symptom:** A stale editor with neither handle nor lock file replaces a version that a scanner has read. It was only marked, retained and logged.
- **Cause:** The requests and, in a compressed format, the content equal those of a user who opened the file again.
- **Fix:** Partial. A copy for every such save was tried: the 1,652 cells then had 198 needless copies in 133 cells, against none. Offices that took turns on a layered or compressed file got one at every turn after the first two.
  Instead, each marked version has a report, which commits with the save, so `sitefs conflicts` and the dashboard list it at every gateway. It holds no version, so `gc` ignores it, and it expires after 30 days.
- **Second attempt:** A copy only if the device had loaded the older version whole and never saved it, which spares offices that take turns. 300 seeds passed, but 25 scenarios and 6 latency tests failed:
  whoever views a file and later edits a newer version gets a copy. A Git user who fetches twice and then pushes makes the same requests to a ref, and with a copy beside a ref, `git clone` and `git gc` of 2.39.5 fail. It was not kept.
- **Test:** `stale_saves/ambiguous_save_is_not_reported.py` and `TestPossiblyOverwrittenVersionIsMarkedAndReported`. `stale_saves/scanned_stale_save_gets_no_copy.py` stays an expected failure.
- **Changed expectations:** That Go test and two scenarios required an empty list. The desktop matrix requires the report wherever it accepts a missing copy, and permits a fixed number in the behaviors of `desktop/notices.go`.
- **Cost:** The 1,652 cells list 266 such versions where there was no collision. One feed record and one index row for each ambiguous save. The `gc` of 3c69b17 keeps all versions of a file while it is listed.
