# clients1-5, clients1-22: a listed or short name stopped resolving in mid-save

- **Found by:** SMB clients
- **Symptom:** A save by two renames through an escaped or 8.3 name landed on another key, with no copy. A renamed directory had no old path under its listed name.
- **Cause:** Those names resolved only to a live entry.
- **Fix:** They also resolve to an alias, and for 5 minutes to a tombstone.
- **Test:** "a stale save by a listed name returns to the stored one", "a stale save by a short name returns to the long one" in `test/scenarios/testdata/kept_evidence.txt`. Also `old_paths.txt`.
- **Cost and limits:** The long name of a short one is held in memory, so a restart between the two renames loses it.
