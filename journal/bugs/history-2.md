# history-2: a document gets another document's content

- **Found by:** a model tester of the area `history`.
- **Symptom:** Two offices saved different documents through `~WRD0000.tmp`, and one renamed the other's file into place.
- **Cause:** Temporary files race like documents, and the application finds its own by name.
- **Fix:** For 5 minutes, a user's open of a temporary name leads to the conflict copy of that user's save, if another office took the name. So both saves succeed; refusing the rename would have failed one.
- **Second fix:** Opens that only read were redirected too, until the device had listed the other file, and for at most 30 s after that arrived. [core2-1](core2-1.md) narrowed both rules.
  After a file manager's listing, the program read the other office's file. That counted as a load, so its rename took that file too.
- **Third fix:** For the device that wrote the copy, the two names are exchanged in every open and listing, until the copy is renamed or deleted (`vfs/temporary_name.go`).
  The rules about listings, loads, access modes and the arrival time are deleted. A read of the other file under the conflict name is no load: otherwise the device's later save of its own document replaces it with no copy.
- **Rejected without a run:** Showing the own file under both names. That hides the other office's for 5 minutes.
- **Tests:** `TestProgramKeepsItsOwnTemporaryFileUntilItRenamesIt` and the two after it, `TestSaveRenamesItsOwnTemporaryFile`, and `test/regression/run.py history-2`.
- **Tests that changed:** The scripts of [saves1-3](saves1-3.md) and [saves3-9](saves3-9.md), and one case of `TestDocumentWithTemporaryNameIsNotRedirected`, demanded the other office's file under the name, after the requests for which this bug's script demands the own.
  They now demand that each name opens what is listed under it, that both files are readable, and that no name goes back to another file.
- **Fourth fix:** The exchange also hit two new documents with a name like `E2024001`, for 5 minutes. That pattern is Excel's, which draws the name at random (Microsoft's KB 814068), so two programs do not share one: a collision there is one of documents.
  Those names are no longer exchanged. `TestNewDocumentWithTemporaryNameShowsTheLaterSave` was the expected failure, and `TestDocumentWithTemporaryNameIsNotRedirected` demands the other office's file at once again. Two tests of the exchange now use `data.tmp`.
- **Costs and limits:** The exchange ends 5 minutes after the save. Without that end, an abandoned file and its conflict copy would keep each other's names for good. If Excel does draw one name in two offices at once, one of them renames the other's file, and its own stays as a conflict copy.

## After the exchange has ended

- **Fix:** The device's rename of the other site's file fails for as long as its own conflict copy exists.
- **Test:** `temporary_names.txt`.

## A slow program

- **Fix:** The exchange outlasts 5 minutes until the device lists the directory or uses the conflict name, which a program that waits by path does not (`findExchangedCopy`).
- **Cost:** A device that opens a document with such a name only by path keeps getting its own copy, for up to 30 days.
- **Remains:** After 5 minutes and a listing or a restart, it reads the other file under that name.
- **Test:** `open_files/slow_program_reads_other_offices_temporary_file.py`, which failed without the fix.
- **Expected failure for what is open:** `open_files/temporary_file_reads_other_office_after_restart.py`.
