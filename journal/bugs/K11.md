# K11: a slow first read left no fallback

- **Found by:** The audit with few files and many editors.
- **Symptom:** A file that had been read was unreadable in the next outage.
- **Cause:** An open of the next version replaced the version served while the first was still being read.
- **Fix:** While an earlier version is being read, an uncached head replaces it only once it is cached. A first open is also recorded if the head moves before its record is written; no test covers that interleaving.
- **Test:** "a first read that ends after the next version was opened leaves the file readable" in `test/scenarios/testdata/fallback.txt`.
