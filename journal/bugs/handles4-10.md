# handles4-10: pipelined reads mixed two versions (partly fixed)

- **Found by:** a tester (a model). df049876 has it too.
- **Cause:** READs that are in flight together ran in any order, so one looked like a seek and ended the [superseded read](../superseded-reads.md).
- **Fix:** A READ chooses its version while its connection still runs requests in the order of arrival (`PlanRead`). Only the transfer of the bytes overlaps.
- **Cost:** One more lock of the node and one allocation in each READ. No time was measured.
- **Tests:** `open_files/pipelined_sequential_read_mixes_versions.py`, and `TestPipelinedSequentialReadHasOneVersion`, of whose 200 seeds 159 failed before.
- **Remains:** A READ at the exact end of the old version ends the superseded read, so the next in flight gets the tail of a longer save.
  `open_files/pipelined_read_past_end_gets_longer_save.py` is the expected failure. By the code, READs on different channels have no order, and one that overlaps the overtaking write can get its bytes.
