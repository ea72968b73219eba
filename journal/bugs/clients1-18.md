# clients1-18: a closed X-journal stays hidden

- **Found by:** a model tester of the area `clients1`.
- **Symptom:** A text file with that name reached no other office while X was open for writing.
- **Cause:** The name alone made it a SQLite journal.
- **Fix:** It is published 20 s after its close if X has no unsaved changes.
- **Tests:** `TestClosedFileWithJournalSuffixIsPublished`, and `test/regression/run.py clients1-18`.
