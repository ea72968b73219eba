# cache-scale-1: `TestCacheScaleCommandChecksItsReads` failed now and then

- **Found by:** CI, on a loaded machine. It failed in 14 of 52 runs of four recent commits, and in none of 15 at df049876.
- **Cause:** The kill loses the confirmation of the site's last save. The next process repeats its last step, which downloads the 4 MiB of that save, and the link's meter counted that. The cached file itself was read faster than one round trip in the traced run.
  That the download is the check of rewritten chunks, made before a relay is connected, is inferred from the code.
- **Fix:** The check reads the file with the link cut, so it may need no byte instead of a quarter of them. It passed 8 of 8 loaded runs.
- **Tried first:** A drain before the kills left 2 failures in 20. One after the restarts passed 24 of 24, but would hide a download of the cached file itself.
- **Cost:** none.

## The download

- **Cause:** A process that finds its predecessor's put in the feed hashes the content again for the cache, and thereby checked the rewritten chunks again.
- **Fix:** It skips that check (`PrepareStored`). The put followed it, and since [history9-4](history9-4.md) an overdue one has a record. There is no cost.
- **Test:** `TestRestartThatFinishesAStoredSaveDownloadsNoPack`, which failed without the fix.
