# links1-6: a file that was renamed back went backwards in an outage

- **Found by:** A model tester of links.
- **Symptom:** An outage served version 1 after version 2 had been read under another name.
- **Cause:** A remote rename carried the version served only to a name that had none.
- **Fix:** It also replaces an earlier version of the same file.
- **Test:** "a file that returns to an earlier name does not go backwards" in `test/scenarios/testdata/fallback.txt`.
- **Second fix:** If the destination had another file cached, an outage served that replaced file. The renamed file's cached version now takes its place. Tests: "a file that is renamed onto a cached one takes its fallback along", and `remaining/rename_onto_used_name_serves_former_file.py`.
