# upkeep-6: an exported directory had another time than the share shows

- **Found by:** a model tester.
- **Showed as:** the time of its creation.
- **Cause:** only gateways derived times from the changes in a directory.
- **Fix:** the export's index derives them too.
- **Cost:** one more pass over the snapshot at the start of an export.
- **Test:** `administration/export_writes_outdated_directory_time.py`, which failed before.
