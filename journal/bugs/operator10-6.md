# operator10-6: a save into a directory that a backup lacks ended in an open one

- **Found by:** a model tester of the operator's tools.
- **Showed as:** after a restore with a kept state directory, the save was in `recovered <ID>`, unreported, where anyone could list and delete it.
- **Cause:** the directory that the uploader makes up had no descriptor.
- **Fix:** it gets the descriptor of its first file, and a report.
- **Cost:** none. Its path is still lost.
- **Test:** `backup/kept_state_loses_directory_and_acl.py`, which failed before.
