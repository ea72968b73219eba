# pairs4-3: a racing edit and delete brought back a save's temporary file

- **Found by** a model tester of pairs.
- **Symptom.** A cut-off office restricted, saved and renamed a document, which another office edited and deleted. A temporary file returned as a conflict copy that the revoked user could read.
- **Cause.** [core3-5](core3-5.md) recognised an unrelated delete only by its time or by a pending save. Here it was later, and the save had been renamed away.
- **Fix.** A temporary file is restored only if the deleted version has its file ID, its document ID or its content. If the document has another DACL, it returns as a conflict copy that grants only what both grant.
- **Test.** `revocations_in_renames.txt`, `renames/racing_edit_and_delete_exposes_temporary_file.py`.
- **Cost.** None known.
