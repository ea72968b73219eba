# history9-6: a handle was reclaimed although its answered writes were damaged

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** The close succeeded, and the save was then dropped with a report.
- **Cause:** Recovery checked the records of a session, but not its bytes.
- **Fix:** It reads them (`cache/blob_check.go`), and refuses the reclaim after damage. The cut-off save gets zeros for the damaged blocks after 5 minutes; before, it was never stored.
- **Cost:** A start or takeover reads up to 64 MiB for each open file; the time was not measured.
- **Remains:** Beyond those 64 MiB only a missing or truncated blob is noticed.
- **Tests:** `TestHandleWithDamagedWritesIsNotReclaimed`, and `damage/handle_is_reclaimed_after_journal_damage.py`, which the tester saw fail, also with `--missing-blob`.
- **Expected failure:** `damage/large_handle_is_reclaimed_after_damage.py` shows what remains.
