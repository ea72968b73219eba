# restart2-3: a restart forgets another office's stream write before a delete

- **Found by:** a tester (a model).
- **Showed as:** a delete through a reclaimed handle discarded the stream, with no copy or report. df049876 loses it too.
- **Cause:** `node.hasRemoteStreamWrite` was derived only from the record of a pending delete, which only a close writes, and which has the streams of that moment.
- **Fix:** `OpenFile.has_remote_stream_write` records it, also for a change that recovery finds. The record of a pending delete lists no streams after such a write, so a start that carries it out makes the copy too.
- **Cost:** one journal record for each such write to a file with a durable handle.
- **Test:** `TestKillKeepsRemoteStreamWriteFromDelete`, and `test/regression/run.py restart2-3`.
