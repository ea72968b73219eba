# K20: a journal segment that was truncated during a power loss took saves with no report

- **Found by** the design of the [mirror](../damage.md#a-truncated-journal), whose last 30 s a power loss can take.
- **Cause:** Only the mirror told a lost end from a torn write.
- **Fix:** A segment is allocated whole, and a crash never shortens a synced file. Its start frame now holds that size, and recovery reports a shorter segment as damaged state. A torn tail is overwritten instead of truncated, so that recovery does not cause that report itself.
- **Test:** `TestTruncationWithoutMirrorIsReported` and `truncated_journal_loses_saves_unreported.py`.
- **Cost:** 16 bytes per segment. Earlier releases skip them.
- **Limits:** The report names the segment, not the saves that its mirror lacks too. Nothing shows damage that leaves what a torn write would: last frames that are overwritten, or a segment that is cut before the end of its first sync or was started with under 64 MiB free. That would take a second sync of another file for each save.
