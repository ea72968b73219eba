# presence-1: a failure of the sequencers hides open documents

- **Found by:** a model.
- **Showed as:** When every office loses the sequencers, a list that was heard only on them is hidden at once, before its office repeats it in the feed. The test runs the trackers on fake channels.
- **Fix:** none was tried.
- **Expected failure:** `open_files/sequencer_failure_hides_open_documents.py`.
