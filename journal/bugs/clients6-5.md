# clients6-5: a save beside an unflushed stream keeps the old times

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** New data has the previous write and change times, permanently if the stream's writer is cut off. Tools that compare size and time can skip it.
- **Cause:** `sealStreams` in `vfs/stream_selection.go` uses the committed times whenever a writer is left out, even if the data is selected.
- **Fix:** The committed times stay only if no write is selected, or if unflushed writes of the data are left out.
- **Costs and limits:** The saved time can be that of the stream's later, unflushed write.
- **Tests:** `test/regression/run.py clients6-5`.
