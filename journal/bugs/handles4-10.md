# handles4-10: pipelined reads still mix two versions (open)

- **Found by:** a tester (a model). df049876 has it too.
- **Cause:** READs that are in flight together run in any order, so one looks like a seek and ends the [superseded read](../superseded-reads.md). No fix was tried.
- **Test:** `open_files/pipelined_sequential_read_mixes_versions.py`, an expected failure.
