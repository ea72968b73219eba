# K20: a journal segment that was truncated during a power loss took saves with no report

- **Found by** the design of the [mirror](../damage.md#a-truncated-journal), whose last 30 s a power loss can take.
- **Cause:** Only the mirror told a lost end from a torn write.
- **Fix:** A segment is allocated whole, and a crash never shortens a synced file. Its start frame now holds that size, and recovery reports a shorter segment as damaged state. A torn tail is overwritten instead of truncated, so that recovery does not cause that report itself.
- **Test:** `TestTruncationWithoutMirrorIsReported` and `truncated_journal_loses_saves_unreported.py`.
- **Cost:** 16 bytes per segment. Earlier releases skip them.
- **Second fix:** Overwritten last frames still looked like a torn write, and no report named the saves that the mirror lacked. The mirror is now synced after the segment and before the acknowledgement, on both members of a pair.
  The two syncs cannot overlap: a mirrored frame that a power loss tore would be reported as a lost save. `TestOverwrittenEndAfterPowerLossIsReported` shows it. A script cannot, since a kill keeps unsynced writes.
- **Its cost:** A second `fdatasync` for each group commit, and in a pair a second round trip. A script that wrote and synced the two files took 0.9 ms instead of 0.4 ms (median of 300, ext4 on a loaded virtual machine).
  [Performance](../../docs/performance.md#small-saves-in-the-office) has the cost of all fixes together.
- **Later:** A small round now [needs one sync](../one-sync.md#the-mirror), with the same protection.
- **Limits:** Damage to both a segment and its mirror, or a mirror that a full disk refused, is reported only as far as the first fix shows it.
- **Still open:** Zeros over the end of both files leave the bytes of a journal that never had the save. `overwritten_journal_and_mirror_hide_loss.py` is an expected failure.
- **Regression, fixed:** The write log put the first MiB of every save into journal payloads, so lost segments took large saves that 9e351ba had salvaged. A save that exceeds 1 MiB now moves those bytes to its blob file
  (`lost_segments_take_large_save.py`, `TestMissingJournalSegmentsAreReportedByPath`). That writes up to 1 MiB twice; the time was not measured.
  The first attempt left the payloads to the next sync of the log, and a scenario with a nearly full journal then refused a save. Now a write that finds no space frees them first.
- **Still open too:** A save of at most 1 MiB has its only bytes in a segment, and is lost with it, with a report.
- **Third fix:** The file `synced-end-of-journal` has the number of the last synced frame. A journal that ends earlier is reported as damaged, whatever its mirror has. A member removes the file before it becomes a standby.
  `overwritten_journal_and_mirror_hide_loss.py`, which failed before, and `TestLossOfTheSameFramesFromSegmentAndMirrorIsReported` show it.
- **Its cost:** One write of 12 bytes for each group commit, without a sync; the time was not measured. So a power loss can still hide such double damage to the last 30 s, and so can a takeover.
- **Expected failure:** `damage/lost_segments_take_small_save.py`. A fix would write every small save twice, and was not built.
- **In a pair** the peer now [stores its own copy](journal-37.md#second-fix-no-handover) of such saves.
