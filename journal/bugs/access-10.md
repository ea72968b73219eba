# access-10: a private replacement gets the document's wider ACL

- **Found by** the model tester of access. A temporary file with a narrower DACL was renamed onto a document.
- **Cause:** Any subset of the entries that were once added passed for an earlier DACL.
- **Fix:** An earlier DACL lacks the grants of a change wholly or not at all, and has no part of a change that followed all others.
- **Test:** `TestTemporaryFileKeepsADACLThatTheDocumentNeverHad`.
- **Cost:** Changes do not record which others they had seen. A DACL that a race of earlier changes could have produced still counts as earlier.
- **Still open:** `remaining/replacement_with_some_earlier_grants.py`.
