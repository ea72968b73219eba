# clients1-5, clients1-22: a listed or short name stopped resolving in mid-save

- **Found by:** SMB clients
- **Symptom:** A save by two renames through an escaped or 8.3 name landed on another key, with no copy. A renamed directory had no old path under its listed name.
- **Cause:** Those names resolved only to a live entry.
- **Fix:** They also resolve to an alias, and for 5 minutes to a tombstone.
- **Test:** "a stale save by a listed name returns to the stored one", "a stale save by a short name returns to the long one" in `test/scenarios/testdata/kept_evidence.txt`. Also `old_paths.txt`.
- **Cost and limits:** The long name of a short one is held in memory, so a restart between the two renames loses it.
- **Later fix:** The long name of a removed file was only in memory, so a restart between two renames put the save under the short name. It is now also found among the load records of the directory. Cost: a scan of those for each absent name of that form. Test: `kept_evidence.txt`, `stale_saves/restart_within_save_by_short_name_moves_document.py`.
