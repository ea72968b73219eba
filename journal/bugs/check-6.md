# check-6: a probe reported a lost save that was whole

- **Found by:** `sitefs-testbed check` with 1,000 faults on 8 cores, at bc7138a. Its only violation was "acknowledged save lost" in the probe of flushes in mid-save.
- **Reproduction:** That probe alone, on three sites under 60 faults, failed 2 of 1,763 times. Both files began with every byte of the save, and had the length of the original.
- **Cause:** The probe wrote as many bytes as the colleague's version had, without truncating. In an outage its open got the cached original, which was longer. A listing that is ahead of an open is [clients1-12](clients1-12.md).
- **Fix:** Of the probe: the colleague's version, and so the save, is one byte longer than the original. Both must still survive whole.
- **Test:** `TestHistoryCheckFailsWithoutEachRule` shows that the probe still detects its mutation.
