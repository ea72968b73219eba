# operator10-9: `restore` deleted a renamed file whose old name it skipped

- **Found by:** a model tester of the operator's tools.
- **Showed as:** with a wrong clock, the file was only in history.
- **Cause:** the check that the old name can be restored left out the clocks.
- **Fix:** it includes them. The batches of a copied bucket, whose times made the clock look wrong, are no longer evidence.
- **Cost:** one more read of that history while a clock is wrong.
- **Test:** `restore/restore_deletes_file_skipped_for_clock.py`, which failed before.
