# clients-5: a copy is cut to another version's size

- **Found by:** a model tester of the area `clients`.
- **Symptom:** `smbclient -Tc`, rclone and `cp` delivered the old version with the size of a save in progress, or of another office's save.
- **Cause:** Listings and opens for attributes described the working copy, while readers get the last flush or version.
- **Partly fixed:** A client that does not share the working copy gets the size and write time of what it can read. The case of a Linux machine that already has the old version open remains: the kernel keeps one size per file and reuses the old handle, and the server cannot tell it from a client whose next open gets the new version. `sendfile` into a pipe during a colleague's save also still appends bytes. That was not diagnosed; the open has no read lease, without which the Linux 6.1 client's `sendfile` has failed before.
- **Tests:** `TestListedSizeIsThatOfReadableVersion`, and `test/regression/run.py clients-5`.
- **Costs and limits:** A Linux save shows its size in other machines' listings only after its deferred CLOSE, usually 100 ms later; opens wait for it ([saves1-7](saves1-7.md)). The first version denied a second writer its oplock (`smb2.oplock.exclusive9`).
