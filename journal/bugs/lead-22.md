# lead-22: SMB seeds at 5586ea88 lost closed saves

- **Found by:** `simulate --smb` at that commit.
- **Replayed:** seeds 1 to about 4,200 without pairs, of which 14 failed. Six lost a closed save, and one of those, 3018, [was traced before](../failed-smb-seeds.md).
- **Seeds 73, 1014, 1311 and 3348:** during a stale save, another program of that computer read the unfinished content. The colleague's version then got no copy.
  `TestReadOfOwnUnfinishedSaveIsNoLoadOfReplacedVersion` has those requests. It fails at 5586ea88 and passes now; nothing was changed for this row.
- **Seed 1851:** the client held its CLOSE under handle caching and crashed, as in [journal-18](journal-18.md).
- **Not traced:** four stale reads, the mixed cache of seed 2146, the empty version of seed 2910, and the seeds with pairs. A sweep of 1,920 seeds at e3979eac had no failure.
