# operator3-1: the rename of an accented directory caused needless copies

- **Found by:** A model tester of the operator's tools.
- **Symptom:** After `Pläne` became `Pläne 2027`, each file that a user had created there got a conflict copy at her next save.
- **Cause:** The load record held a hash of the spelling of the whole path, so the new path counted as [another spelling](../names.md) of the old.
- **Fix:** The hash omits the directories that the client spelled as they are stored.
- **Test:** `directories/renamed_accented_directory_makes_copies.py`, and a scenario in `test/scenarios/testdata/kept_evidence.txt`.
- **Limits:** The copy is still made once if the client had used another encoding for the directory, or an earlier release wrote the record. Accepting a read as proof instead would lose a file of a tool that verifies what it copies.
  `directories/renamed_decomposed_directory_makes_copy.py` is an expected failure for the other encoding.
