# storage-12: one entry object of 528 MiB

- **Found by** the model tester of storage, with 33 small edits of a 1,000 GiB file in an outage.
- **Cause:** One put held up to 32 saves, each with a whole manifest.
- **Fix:** Several saves share a put only up to 64 GiB of content.
- **Test:** `TestEntryObjectHoldsFewManifestsOfVeryLargeFiles`.
