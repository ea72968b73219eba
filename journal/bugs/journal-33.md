# journal-33: a change of an early outcome stopped all uploads of its site

- **Found by:** a model's review of the journal.
- **Cause:** Every request of the uploader waited until the feed had that outcome.
- **Fix:** Only its directory waits, unless the file has been moved to another. No cost was measured.
- **Second fix:** Within the directory, only names wait that one put could link to that change: through a client or a prerequisite (`replica/linked_names.go`). Meanwhile each request there visits up to 1,024 pending changes.
- **Remains:** That client's other changes there wait, as their order demands. So does everything after a move to another directory, and a directory with more pending changes than that.
- **Test:** `TestChangeOfAnEarlyOutcomeDelaysOnlyTheDirectoriesThatItReaches` and `uploads/change_of_early_outcome_delays_its_directory.py`, each of which failed without its fix.
- **Expected failure:** `uploads/move_of_early_outcome_delays_its_site.py` shows the move to another directory.
