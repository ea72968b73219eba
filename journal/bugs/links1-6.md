# links1-6: a file that was renamed back went backwards in an outage

- **Found by:** A model tester of links.
- **Symptom:** An outage served version 1 after version 2 had been read under another name.
- **Cause:** A remote rename carried the version served only to a name that had none.
- **Fix:** It also replaces an earlier version of the same file.
- **Test:** "a file that returns to an earlier name does not go backwards" in `test/scenarios/testdata/fallback.txt`.
- **Still open:** If the destination had another file cached, an outage serves that replaced file: a whole version that had the name, but not the renamed file's. Serving the renamed file's cached version was tried and undone twice,
  [for every source](edits2-5.md) and [for names that look like documents](core4-2.md), because it can be half-written. `renames/rename_onto_used_name_serves_former_file.py` is its expected failure.
- **Why the read does not fail instead:** A save by delete and rename whose temporary file was scanned sends the same requests. There the replaced file is the document's previous version, which must stay readable:
  core4-2's script and three scenarios in `fallback.txt` demand it. This rests on reading them; no build with the failing read was run.
- **Narrowed:** The cached version follows the rename if another device wrote the next one, or a save by temporary file replaced it. With one author who saves in place it [stays open](../outage-reads.md#renamed-files).
- **Failed attempt:** The read failed if the source had a cached version and no temporary name. The script passed. That of core4-2 and the scenarios "a name that may be a temporary file's" failed, as predicted. It was undone.
