# seeds-1700003681: a traveller's stale delete removes their own later save

- **Found by:** `simulate --seed 1700003681 --count 1 --pairs` at 81e9f53a. It also fails with the uploader of 5c889882.
- **Showed as:** "the put of nothing at "draft.dwg" left #12 under no name in the store".
- **Sequence:** A user saves #12 at site2. 17 s later the same user deletes the file at site1, whose gateway has just resumed from a pause and still shows #10. The delete is stored over #12, which stays in history.
- **Cause,** inferred from the trace: the merge lets a delete replace a save of the same author, and the check excuses only the version that the gateway showed.
- **Test:** None but the seed.
