# core3-5: a racing delete brought back a save's temporary file

- **Found by** a model tester of the core.
- **Symptom.** A cut-off office saved a document twice while another deleted it. The first temporary file returned as a conflict copy, without the document's ACL.
- **Cause.** The fix of [leads-3](leads-3.md) took any remote tombstone at a rename's destination for a delete of the renamed file.
- **Fix.** A temporary file is not restored if the tombstone removed an earlier version, or if a pending save overrides it (`survivesDelete`).
- **Test.** `revocations_in_renames.txt`, `renames/racing_delete_exposes_temporary_file.py`.
- **Cost.** None known.
