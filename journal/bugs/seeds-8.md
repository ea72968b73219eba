# seeds-8: a named stream is lost when its file becomes a conflict copy

- **Found by:** the simulation at bc7138a, seeds 910022467 and 910088911. Only the remainder has been shown on real processes.
- **Symptom:** A stream is written while another office's save displaces the file. The conflict copy lacks the stream, and no current file has it.
- **Cause:** A conflict copy is a new document. The uploader found it only beside the destination of the last rename, and only with unchanged content. It missed the copy once the old name was used again,
  the file was changed after its rename, the copy was renamed, or the file was displaced at its own name.
- **Fix:** A copy records the document that it was made from, and the index locates the latest copy of each document (`FindDocumentCopy`). A racing stream goes there if the document itself has no name.
- **Test:** Three scenarios in `stream_conflicts.txt` fail without the fix. A fourth keeps the stream from the copy of an earlier conflict. In both seeds, the first line of the trace that the fix changes is the transfer.
- **Second cause:** A sweep of only renames found it. If a client used the name again before the uploader had moved the stream, its transaction superseded the write without a transfer.
  That change is now marked, and the uploader moves its streams before it retires it (`planSupersededStreams`). Another scenario of `stream_conflicts.txt` fails without that.
- **Cost:** Format version 3 gains `Metadata.copied_document_id`, and one index row for each copied document.
- **Last fix:** A save by temporary file keeps `copied_document_id`. A write of a stream that no live file takes [becomes a conflict copy](../orphaned-streams.md). Tests: `stream_conflicts.txt`, `streams/stream_misses_copy_saved_by_temporary_file.py`.
