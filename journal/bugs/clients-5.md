# clients-5: a copy is cut to another version's size

- **Found by:** a model tester of the area `clients`.
- **Symptom:** `smbclient -Tc`, rclone and `cp` delivered the old version with the size of a save in progress, or of another office's save.
- **Cause:** Listings and opens for attributes described the working copy, while readers get the last flush or version.
- **Fix:** A client that does not share the working copy gets the size and write time of what it can read.
- **Second fix:** Linux, which is recognized by its POSIX negotiate context and a lease key, reuses an open handle and takes the size from the last listing. So its listings describe the version that it has open. Without a read lease, the 6.1 client's `sendfile` into a pipe pads the file to whole buffers; a reader during a colleague's save now gets that lease until the next write, flush or close, as on Samba.
- **Tests:** `TestLinuxListingHasSizeOfItsOpenVersion`, `TestLinuxCachesPreviousVersionUntilSaveEnds`, `TestListedSizeIsThatOfReadableVersion`, and `test/regression/run.py clients-5`.
- **Costs and limits:** A Linux save shows its size in other machines' listings only after its deferred CLOSE, usually 100 ms later; opens wait for it ([saves1-7](saves1-7.md)). The first version denied a second writer its oplock (`smb2.oplock.exclusive9`).
  Since the third fix of [clients-2](clients-2.md), mounts with `nolease` or an older dialect are recognized too. The kernel's `sendfile` fault can still show whenever a file has no lease, also on Samba: `linux_client/linux_sendfile_without_lease_adds_bytes.py` is an expected failure.
