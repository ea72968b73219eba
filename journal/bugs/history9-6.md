# history9-6: a handle was reclaimed although its answered writes were damaged

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** The close succeeded, and the save was then dropped with a report.
- **Cause:** Recovery checked the records of a session, but not its bytes.
- **Fix:** It reads them (`cache/blob_check.go`), and refuses the reclaim after damage. The cut-off save gets zeros for the damaged blocks after 5 minutes; before, it was never stored.
- **Cost:** A start or takeover reads up to 64 MiB for each open file; the time was not measured.
- **Tests:** `TestHandleWithDamagedWritesIsNotReclaimed`, and `damage/handle_is_reclaimed_after_journal_damage.py`, which the tester saw fail, also with `--missing-blob`.

## Beyond 64 MiB

- **Fix:** A task reads the rest. A flush or close of those bytes waits for it, fails if they are damaged, and leaves a cut-off save.
- **Cost:** A start or takeover reads all unstored bytes of open files, and their first flush or close waits up to 20 s.
- **Limit:** After those 20 s the request goes on, to stay within the timeouts of clients. Damage that is found later is reported, like any that follows an answer.
- **Tests:** `TestSaveOfAReclaimedHandleFailsIfItsLaterWritesAreDamaged` and `damage/large_handle_is_reclaimed_after_damage.py`, which both failed without the fix. The script took a lease break for the response to its CLOSE, and now skips it.
