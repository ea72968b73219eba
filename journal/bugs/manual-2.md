# manual-2: rapid appends cannot each be opened from the history (open)

- **Found by:** a model that checked [the manual's contradictions](../manual-contradictions.md) (X51).
- **Showed as:** 20 closed saves each appended a row to a log, and `sitefs versions` listed those of 1 to 9 and of 20 rows. No row was lost. Release df049876 also merges them.
- **Cause:** The limit from [default-4](default-4.md): after a burst of 8, appends share one version in 10 s. Flushes of an open file share one a second, which the script does not cover.
- **Fix:** None was tried. Removing the limit would bring back a version for each row.
- **Test:** `history/appending_saves_share_a_version.py`, an expected failure.
