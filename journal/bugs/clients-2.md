# clients-2: an interrupted overwrite from Linux empties the file

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A refused or interrupted `cp` left 0 bytes at every site.
- **Cause:** For `open(O_TRUNC)`, Linux sends CREATE, FLUSH and a SET_INFO of size 0. The FLUSH made a draft.
- **Fix:** That draft is still durable, since a program may empty a file on purpose, but the SET_INFO withdraws it (`vfs/overwrite_start.go`). For up to 1 s it is not published, and readers wait.
- **Second fix:** Up to the FLUSH, the requests are those of the deliberate case, but Linux always sends all three. For a client that is recognized as Linux ([clients-5](clients-5.md)), that FLUSH is skipped, so a failure before the SET_INFO empties nothing.
- **Third fix:** The kernel is also recognized by its CREATE, which is the same with `nolease` and older dialects: generic rights, all sharing, and a query of the file's ID without one of the maximal access.
- **Tests:** `TestFailureAfterFlushOfTruncatingOpenEmptiesNothing`, `TestKernelIsRecognizedWithoutLease`, `TestTruncatingOpenOfLinuxSavesNothing`, and `test/regression/run.py clients-2`.
- **Costs and limits:** `TestFlushOfEmptiedFileIsSaved` guards the deliberate case. Only the 6.1 kernel was traced. One that is not recognized takes one more sync for each such open, and a failure in that round trip leaves the file empty, with its last version in the history.
  `open_files/unrecognized_truncating_open_empties_file.py` shows that with a raw client, as an expected failure. Its requests are those of the deliberate case, so only recognizing the client can fix it.
- **Report:** a flush that has overwritten or emptied a file holds the replaced version until the handle closes. If the handle is lost, that version gets a notice, whichever client sent it (`test/scenarios/testdata/flushed_overwrites.txt`).
  A close after such a flush takes one more sync, and a complete overwrite whose handle is lost gets a needless notice. The name still has the empty file: restoring it would undo an acknowledged flush, which is suspect-2.
- **Tried and undone:** withdrawing an unpublished, flushed emptying when its handle is lost. The open script passed, and `TestFlushOfEmptiedFileIsSaved` and the scenario `so is a flushed emptying` failed: they send the same requests.
