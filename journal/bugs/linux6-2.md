# linux6-2: the first `sendfile` after a rename delivers extra bytes (open)

- **Found by:** a model tester of the area `linux6`.
- **Symptom:** On a default Linux mount, `sendfile` into a pipe gives more bytes than the file has, once after a colleague has renamed the file or the machine has renamed its directory.
- **Cause:** The fix of [clients6-1](clients6-1.md), `mayLoadWithoutRecord` in `smb/files/cached_load.go`, withholds the lease, which exposes the kernel fault of [clients-5](clients-5.md).
- **Test:** `test/regression/run.py linux6-2`, as an expected failure.
