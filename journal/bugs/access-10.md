# access-10: a private replacement gets the document's wider ACL

- **Found by** the model tester of access. A temporary file with a narrower DACL was renamed onto a document.
- **Cause:** Any subset of the entries that were once added passed for an earlier DACL.
- **Fix:** An earlier DACL lacks the grants of a change wholly or not at all, and has no part of a change that followed all others.
  A change also records the changes that it follows (`parent_ids`), and an earlier DACL that has its grants has theirs. Older releases keep the field unread.
  A DACL that skips such a grant gets only what both it and the document grant. Taking it whole could undo a revocation.
- **Test:** `TestTemporaryFileKeepsADACLThatTheDocumentNeverHad`, `revocations.txt`, `open_files/replacement_with_some_earlier_grants.py`.
- **Cost:** About 12 bytes for each listed change. Changes that an older release made count as racing each other.
