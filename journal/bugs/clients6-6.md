# clients6-6, clients6-7: two users' mounts on one Linux machine did not wait for each other's closes

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** A save by rename after both had read the file deleted the document (clients6-6). A save that was closed through one mount was invisible in the other (clients6-7).
- **Cause:** The mounts share a connection and its client GUID. The fixes of [clients5-10](clients5-10.md), [clients5-11](clients5-11.md) and [saves1-7](saves1-7.md) waited only for another GUID.
- **Fix:** A Linux handle of another user with another lease key counts as another mount's (`mayShareMountWith`).
- **Tests:** `TestRenameWaitsForLateCloseOfAnotherMount`, `TestOpenForAttributesWaitsForDeferredCloseOfAnotherMount`, and `test/regression/run.py clients6-6 clients6-7`.
- **Cost:** The waits of those fixes, at most 2 s, now apply between such mounts too.
- **Limit:** Two mounts of one user that share a connection but no cache still count as one, so a closed save can be invisible in the other until its CLOSE arrives.
- **No test of the remainder:** These were tried with two mounts of one user that differ in `actimeo`, both with `closetimeo=30`.
  - An overwrite and a `stat` through the other mount gave the right size. A reopen and a write by shell redirections gave the right content.
  - The two closed writes of `linux_client/linux_second_mount_misses_closed_save.py` were invisible if the reopen followed at once or after 50 ms, but not after 0.5 s or 3 s. That is a race with `writeIdleTimeout`.
  - Open, close, reopen, write, close a duplicate descriptor, wait 5 s and close: the other mount read the old content in 6 of 6 runs. But it also did in the one control run with `nosharesock`,
    presumably because the wait of [clients5-11](clients5-11.md) ends before that `closetimeo`. With the default of 1 s, the read would race the CLOSE.
