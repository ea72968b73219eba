# history5-1: a reclaimed reader that had followed an append reads two versions

- **Found by:** a tester (a model).
- **Showed as:** after a restart, a handle read half of each of two appends, or ended early.
- **Cause:** the handle's record named only the version that it had opened.
- **Fix:** the record names the longer version, and is confirmed before a read returns its bytes. After an error the handle keeps its version. A rename also took a reader back to the opened version, and no longer does.
- **Cost:** for a durable handle, one journal record and a standby's confirmation for each followed append.
- **Test:** `restarts/reclaimed_reader_mixes_versions.py` and `TestReaderThatFollowsLocksAndReconnectsKeepsOneVersion`, of whose 60 seeds 55 fail at df049876.
