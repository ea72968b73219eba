# lead-24: three SMB seeds stored an empty version

- **Found by:** `simulate --smb` at b9b7e1f5, seeds 105592, 278 and 1544.
- **Traced:** all three were replayed at that commit, and failed again. In each, Linux overwrites the file while a colleague of its office has unflushed writes or makes some, and then sends the FLUSH of its `open`.
- **Cause and fix:** those of [simulation-4](simulation-1.md). Nothing was changed for this row.
- **Test:** those of simulation-4, in `simulated_seeds_test.go`. The seeds themselves do other things at any later commit.
