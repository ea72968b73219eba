# links1-6: a file that was renamed back went backwards in an outage

- **Found by:** A model tester of links.
- **Symptom:** An outage served version 1 after version 2 had been read under another name.
- **Cause:** A remote rename carried the version served only to a name that had none.
- **Fix:** It also replaces an earlier version of the same file.
- **Test:** "a file that returns to an earlier name does not go backwards" in `test/scenarios/testdata/fallback.txt`.
- **Second fix:** If the destination had another file cached, an outage served that replaced file. The renamed file's version now replaces it, if the source is evidently a document: it has the destination's extension, and neither a temporary name nor the words of the destination's.
  Doing so for every source had served [half-written temporary files](edits2-5.md). Tests: `remaining/rename_onto_used_name_serves_former_file.py` and two scenarios.
- **Limits:** After any other rename, or if the site has never read the source, an outage serves the last version that the name had, as it does after a save by temporary file.
