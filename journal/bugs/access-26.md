# access-26: a cut-off save gives a file back to its former owner

- **Found by** the model tester of access.
- **Cause:** Only rights that a DACL lost were kept as revocations once the file had left its name.
- **Fix:** A change of the owner counts too (`merge.RevocationRule`).
- **Test:** `TestCutOffSaveKeepsAChangeOfTheOwner`.
- **Cost:** Needs format version 3.
