# saves2-2: editing a server-side copy made a conflict copy

- **Found by** a model tester of the fixes to conflict verdicts, on real processes.
- **Symptom.** Offices that took turns with `cp doc work`, an edit and `cp work doc` got copies of a compressed file.
- **Cause.** Since [clients1-7](clients1-7.md), a server-side copy is no load.
- **Fix.** The version counts as loaded if the device reads half of the copy while that still shares half of its bytes with the version, and then copies or renames it back. A first attempt accepted any earlier read of the copy's name, and [lost an edit](links2-1.md).
- **Test.** The regression script, and "a server-side copy that is loaded, edited and copied back makes no copy" in `test/scenarios/testdata/kept_evidence.txt`.
- **Limits.** The needless copy remains if the gateway restarts between the copy and its load, or if the client writes the result back itself.
- **Expected failure:** `test/regression/stale_saves/edit_of_server_side_copy_written_back_makes_copy.py` for a client that writes the result back.
