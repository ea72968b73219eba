# linux6-7: an `O_CREAT` open after a colleague's rename saves the cached writes of a lost Linux handle

- **Found by:** a model tester of the area `linux6`.
- **Symptom:** After a kill and a colleague's rename, an open of the new name with `O_CREAT` saves a mix of two versions. With `O_TRUNC`, colleagues read zeros and the cached block. See [clients6-3](clients6-3.md) and [clients6-4](clients6-4.md).
- **Cause:** Probably the kernel opens a name that it has not looked up with a new lease key, and then attaches the handle to the old inode. `resolveWriterKey` in `smb/files/discarded_writes.go` matches neither the path nor that key.
- **Fix:** After a kill or a takeover the kernel [reclaims its handle](../recoverable-writes.md), so no write is lost.
- **Second fix:** After a power loss it cannot, so the record also names the file itself. Tests: `TestCachedWritesOfLostHandleFailWithNewNameAndLeaseKey` and `interrupted_saves/creating_open_admits_writes_lost_with_power.py`.
