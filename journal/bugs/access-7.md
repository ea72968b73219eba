# access-7, access-13: a save undoes a revocation that followed a rename

- **Found by** the model tester of access. A save through an open handle, or at a cut-off site, brought the old name back with the old ACL.
- **Cause:** Revocations were found by file ID, which a rename takes along and a save by temporary file changes.
- **Fix:** A version whose document is stored at none of its names also gets the revocations at the document's last location. Those are kept when that name is reused.
- **Test:** `revocations.txt`.
- **Cost:** Needs format version 3.
