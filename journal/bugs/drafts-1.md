# drafts-1: a stored draft was also reported as a lost change

- **Found by** one failure of `TestDraftsOfALostGatewayAreRecovered` under load, which did not get its two reports. Its log does not show which it got, so the link to this cause is inferred.
- **Cause:** The list of unstored changes included a flush whose draft was stored before the next list. After the loss of the disk, only versions counted as survivors.
- **Fix:** A listed change that a stored draft holds has survived too.
- **Regression pairs2-2,** found by a model tester: a damaged draft was read again without end, which now kept a replaced gateway from serving. It is logged and counts as no draft.
- **Test:** `lost_changes.txt`, `test/regression/run.py pairs2-2`.
