# history-2: a document gets another document's content

- **Found by:** a model tester of the area `history`.
- **Symptom:** Two offices saved different documents through `~WRD0000.tmp`, and one renamed the other's file into place.
- **Cause:** Temporary files race like documents, and the application finds its own by name.
- **Partly fixed:** For 5 minutes, a user's open of a temporary name leads to the conflict copy of that user's save, if another office took the name. So both saves succeed; refusing the rename would have failed one.
- **Tests:** `TestSaveRenamesItsOwnTemporaryFile`, and `test/regression/run.py history-2`.
- **Costs and limits:** Only opens that write, rename or delete are redirected ([saves1-3](saves1-3.md)). A program that reads its temporary file back through a read-only open gets the other office's. `test/regression/remaining/temporary_file_reads_other_office.py` shows what remains.
