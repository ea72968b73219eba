# journal-23: a user's own server-side copy was unreadable in an outage

- **Found by:** a model that read the journal.
- **Showed as:** a copy of an uncached file could not be read once the store was lost, nor could the cached document that it had been renamed over.
- **Cause:** a relay's check of the source replaced its download.
- **Fix:** every copy downloads its source, as it did without a relay.
- **Cost:** the copying office receives 100% of an uncached source instead of 0.01%, and the copy takes as long as that download.
- **Test:** `TestServerSideCopyIsCached` and `outages/server_side_copy_is_unreadable_in_outage.py`, which failed before. `TestCopySourceIsCheckedWithoutADownload` went with the mechanism.
