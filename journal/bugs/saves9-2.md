# saves9-2: database turns within one office make copies

- **Found by:** A model tester of the fixes to stale saves and readers.
- **Symptom:** A locked `VACUUM`, and a database that locks a separate file and reuses a page, made copies in one office.
- **Cause:** The first counted as a whole save with older content. The second has no lock on its data file.
- **Fix:** Both get a listed notice if this office wrote the version: a whole save through a handle that locks and reads, by a device that has loaded the version; and a partial save that reads a change and then writes those bytes.
- **Cost:** A stale editor of that office which sends those requests gets a listed notice and no copy.
- **Test:** `test/regression/run.py saves9-2` and `stale_patches.txt`.
- **The price of this fix is open:** a stale editor in the same office that sends those requests gets only a listed notice. `stale_saves/local_stale_patch_with_header_gets_no_copy.py` demands its copy.
- **Tried:** Without the rule for an updated header, the scenario of a database in `stale_patches.txt` fails. It has the same requests as the expected failure, so no rule can meet both. `stale_save_like_transaction_gets_no_copy.py` keeps the three demands that the table of decisions has given up.
