# saves11-5: the repeated delete of a draft discarded another office's named stream

- **Found by:** a model tester of the third fix of [history6-4](history6-4.md), which caused it.
- **Showed as:** A stream that was written to the published file during the split was deleted with it, unreported.
- **Cause:** Only the data ID was compared, which a write of a stream keeps.
- **Fix:** The save ID must be one of the draft's too.
- **Cost:** Such a file stays, although its writer has deleted it.
- **Tests:** `TestStreamOfAPublishedNewFileOutlastsTheDeleteOfItsWriter`, and `pairs/repeated_delete_discards_stream.py`, which the tester saw fail.
