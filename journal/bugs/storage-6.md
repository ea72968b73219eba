# storage-6: a compressible file exhausted other gateways' memory

- **Found by** the model tester of storage.
- **Cause:** Limits counted compressed bytes, and a pack was decompressed at once.
- **Fix:** A pushed pack is cached in parts, and the download window counts at least a quarter of the decompressed size.
- **Test:** `TestCompressedPackIsCachedInBoundedParts`.
