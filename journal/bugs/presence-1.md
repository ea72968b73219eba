# presence-1: a failure of the sequencers hides open documents

- **Found by:** a model.
- **Showed as:** When every office loses the sequencers, a list that was heard only on them is hidden at once, before its office repeats it in the feed. The test runs the trackers on fake channels.
- **Fix:** none was tried.
- **Expected failure:** `open_files/sequencer_failure_hides_open_documents.py`.
- **Later fix:** A list stays listed while any link is connected, and lasts until 13 s after the sequencers were lost. It refuses no open meanwhile, as `TestEditorsEndWhenEitherOfficeIsSilent` demands.
  The cost is that a document closed in those seconds is listed until its office uses the feed. `TestDocumentsStayListedWhenTheSequencersFail` failed before, and replaces the script.
