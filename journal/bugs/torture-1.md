# torture-1: a device got no oplock on an empty file that another had overwritten beside it

- **Found by:** smbtorture, in `smb2.oplock.exclusive9`. A regression from 4af6180.
- **Cause:** `keepsUnloadedWrites` held for a save that left the file empty, so its device counted as having an older version, and such a device may not cache.
- **Fix:** An empty file keeps no writes.
- **Test:** That case of `test/interop/smbtorture`, which failed in 40 of 40 runs without the fix.
