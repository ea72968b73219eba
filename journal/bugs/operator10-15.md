# operator10-15: after a restore, a kept cut-off save was not listed

- **Found by:** a model tester of the operator's tools.
- **Showed as:** `drain` counted it, and `conflicts` could neither list nor recover it.
- **Cause:** its report was in the lost part of the feed.
- **Fix:** a gateway that has rebuilt its index reports each of its cut-off saves again if the report is missing.
- **Cost:** one scan of the reports after a rebuild. Content that is neither cached nor in the backup stays lost.
- **Test:** `backup/kept_state_hides_cut_off_save.py`, which failed before.
