# seeds-1500022576: the subdirectory that revives a directory stays visible

- **Found by:** `simulate --seed 1500022576 --count 1` at bc2e4f3b.
- **Showed as:** After a gateway had recovered from a lost index, it and a new site both listed `work/b/.24d872a4cc91164f.tmp`, with creation times 65 ms apart. No content was missing.
- **Cause,** in part: `ReviveDirectory` (28a9dbc2, 647f70da) makes that subdirectory and removes it again. Why the removal had no effect was not found.
- **Test:** None but the seed.
- **Also** the seeds 1600000960 and 1600020635 at 4679f77d. In both, another office saw the subdirectory and saved a file in it, so it stays, with every file. It is made without a creation time,
  for which `info.CreationTime` falls back to `FirstEntryTime`. That is probably why the sites' times differ.
- **Also** 1700003600 with `--extended` and 1700003553 with `--pairs`, at 81e9f53a. In the second, a user had renamed that subdirectory.
