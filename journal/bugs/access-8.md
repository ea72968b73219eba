# access-8, access-21: a conflict copy ignores a revocation

- **Found by** the model tester of access. A copy made in an outage lacked an earlier revocation of the file, and the next collision undid a revocation on a copy.
- **Cause:** A copy was restricted once, and only by the original as its gateway knew it.
- **Fix:** The apply function restricts a new copy by unseen revocations of the original. A copy is also restricted by the one that it supersedes.
- **Test:** `revocations.txt`.
- **Cost:** Races need format version 3. A later grant on the original does not reach an existing copy.
