# operator3-1: the rename of an accented directory caused needless copies

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After `Pläne` became `Pläne 2027`, each file that a user had created there got a conflict copy at her next save.
- **Cause:** The load record held a hash of the spelling of the whole path, so the new path counted as [another spelling](../names.md) of the old.
- **Fix:** The hash omits the directories that the client spelled as they are stored.
- **Test:** `directories/renamed_accented_directory_makes_copies.py`, and a scenario in `test/scenarios/testdata/kept_evidence.txt`.
- **Later fix:** The record also has a bit for each name that the client spelled in another encoding. Once the path has none of those, its hash says nothing. `directories/renamed_decomposed_directory_makes_copy.py` passes.
- **Limits:** The copy is still made once if an earlier release wrote the record, or if two names share one of the 64 bits. Accepting a read as proof instead would lose a file of a tool that verifies what it copies.
