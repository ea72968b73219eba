# flake-13: the check of a cached read counted another file's download

- **Found by:** a full run of the checks under load.
- **Showed as:** `TestCacheScaleCommandChecksItsReads` received over 2 MB during the read, in 1 of 6 loaded runs before this batch of fixes and 2 of 11 after it.
- **Cause:** after the kills, the gateway downloads as many bytes as the file of the previous step has, once and in the background: 3.9 MB for 4 MiB, and 1.6 MB for 1 MiB. The meter counted that if it fell into the read. Which task fetches it was not found.
- **Fix:** the file is read with the link cut, so it may need no byte instead of a quarter of them.
- **Cost:** none.
- **Test:** 8 of 8 loaded runs passed.
