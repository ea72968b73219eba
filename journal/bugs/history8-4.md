# history8-4: an opened file waits behind pushes of files that nobody has opened

- **Found by:** a model tester. df049876 has it too.
- **Showed as:** 46 to 55 s for 1.2 MiB at 12 Mbit/s, behind 100 pushed versions.
- **Cause:** a reader waits for its pack's push, and the link orders transfers only by size.
- **Tried:** the reader stopped waiting after 12 s and fetched the pack itself. That took 57 s on a slow link, and with `store.download_limit` the read failed after 44 s, presumably because its request queued behind the pushes too. It was undone.
- **What remains:** all of it. A waiting client needs priority on the link, in the relay too.
- **Test:** `cache/read_waits_behind_pushes.py`, an expected failure.
- **Fix:** A client's fetch of at most 4 MiB bypasses the download window and has the highest priority. It stops waiting for its push once three other packs have arrived. The script failed before and passes now.
- **Cost and limits:** That pack crosses the link twice. A larger version, or one whose prefetch has already been requested, still waits its turn.
  With 20 files of 6 MB, three reads took 51 to 58 s. That has no expected failure: in one run all three took under 24 s, probably because their files were pushed early, and a script cannot choose that order. With `--link`, the small files took 14 to 29 s in one run.
