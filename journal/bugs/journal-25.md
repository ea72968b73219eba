# journal-25: a file that is saved or renamed while a relative is restricted gets the revocation

- **Found by:** A model, from the journal.
- **Symptom:** A cut-off office renamed a conflict copy, and it got a revocation on the original whose author had seen both.
- **Cause:** A change that races a revocation of its lineage gets it, since the state does not record which members the author saw.
- **Fix:** None; **open**, and none was built. A rename of a seen member and a racing edit of the original can give equal records, and too few rights are the safer error.
- **Test:** `access/saved_relative_gets_seen_revocation.py`, an expected failure.
