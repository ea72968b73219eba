# clients-2: an interrupted overwrite from Linux empties the file

- **Found by:** a model tester of the area `clients`.
- **Symptom:** A refused or interrupted `cp` left 0 bytes at every site.
- **Cause:** For `open(O_TRUNC)`, Linux sends CREATE, FLUSH and a SET_INFO of size 0. The FLUSH made a draft.
- **Partly fixed:** That draft is still durable, since a program may empty a file on purpose, but the SET_INFO withdraws it (`vfs/overwrite_start.go`). For up to 1 s it is not published, and readers wait.
- **Tests:** `TestTruncatingOpenOfLinuxSavesNothing`, and `test/regression/run.py clients-2`.
- **Costs and limits:** One more sync for each such open. A failure in the round trip between FLUSH and SET_INFO leaves the file empty, with its last version in the history. `TestFlushOfEmptiedFileIsSaved` guards the deliberate case. That round trip has no test of its own: up to there, the requests are those of the deliberate case.
