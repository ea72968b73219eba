# core3-3: a move and a save by temporary file undid a stored revocation

- **Found by** two model testers of the core, the second as core4-4.
- **Symptom.** A cut-off office renamed a file and saved it by temporary file. It lacked a revocation that another office had stored at the old name.
- **Cause.** One put stored both changes, and its head named only the temporary file as a previous name.
- **Fix.** At format version 3 such a save carries the names that the document has left (`document_names`). It gets their revocations, and becomes the name that later racing revocations follow.
- **Test.** `revocations_in_renames.txt`, `access/renamed_replacement_undoes_stored_revocation.py`.
- **Cost.** A new field in two records. Volumes at format versions 1 and 2 keep the bug.
