# pairs2-6: a gateway whose disk had no free inodes served old versions

- **Found by** a model tester. It is a regression of the fix of [K34](K34.md).
- **Cause:** A store that waited after `ENOSPC` counted as stalled only if the disk had few free bytes.
- **Fix:** Every such wait counts. The free bytes decide only for Pebble's own write stalls, which have other causes too.
- **Test:** `TestWriteWithoutFreeInodesCountsAsStalled`.
