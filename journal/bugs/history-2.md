# history-2: a document gets another document's content

- **Found by:** a model tester of the area `history`.
- **Symptom:** Two offices saved different documents through `~WRD0000.tmp`, and one renamed the other's file into place.
- **Cause:** Temporary files race like documents, and the application finds its own by name.
- **Fix:** For 5 minutes, a user's open of a temporary name leads to the conflict copy of that user's save, if another office took the name. So both saves succeed; refusing the rename would have failed one.
- **Second fix:** Opens that only read are redirected too, until the device has listed the other file, and for at most 30 s after that arrived. [core2-1](core2-1.md) narrows both rules.
- **Tests:** `TestProgramReadsItsOwnTemporaryFileUntilItListsTheOther`, `TestSaveRenamesItsOwnTemporaryFile`, and `test/regression/run.py history-2`.
- **Costs and limits:** After a listing, reads must give the listed file ([saves1-3](saves1-3.md)). So a program that reads its temporary file back just after a file manager on that device has refreshed the directory gets the other office's.
- **Expected failure:** `open_files/listed_temporary_file_reads_other_office.py`, for that limit.
