# saves8-1: an unrelated remote change cancels the delete of a rewritten stream

- **Found by:** A model tester of saves.
- **Symptom:** A named stream is rewritten and deleted while it is open. Another office changes an attribute, another stream or the data. The delete succeeded, but the stream stays (S3, C20).
- **Cause:** `listWrittenStreams` in `vfs/events.go` compares with `knownVersion`, which a local save updates only if it changes the data. So the local write counts as the other office's. It is a regression of the fix for [clients6-10](clients6-10.md).
- **Test:** `test/regression/run.py saves8-1`.
- **Fix:** A local save of named streams updates `knownVersion` too.
- **A regression, and its fix:** The rule that keeps a reader on one version ([history5-5](history5-5.md)) also held for a handle that deletes its stream. The delete was applied to the older version, and lost the merge with the later write.
  This script showed it. Such a handle now moves to this site's saves, and to any version if it has not read. Test: `TestStreamIsDeletedThroughAHandleThatPredatesItsLastWrite`.
