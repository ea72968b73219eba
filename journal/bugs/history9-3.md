# history9-3: a copy of a cached version that gc had deleted was dropped

- **Found by:** a model tester of recorded histories with damage.
- **Showed as:** A server-side copy that was made in an outage disappeared, with a damaged-save report.
- **Cause:** A whole copy only names stored content, whose entry object was gone.
- **Fix:** If every byte of it is cached, it is uploaded from the cache (`cache/prepare.go`).
- **Cost:** That upload.
- **Tests:** `TestCopyOfADeletedVersionIsStoredFromTheCache`, and `collection/copy_of_collected_version_is_lost.py`, which the tester saw fail.
- **Changed test:** `TestCachedManifestOfACollectedVersionIsNotReused` demanded the error. It now demands a manifest of the same bytes whose packs are new and exist.
