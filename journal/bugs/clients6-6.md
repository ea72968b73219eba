# clients6-6, clients6-7: two users' mounts on one Linux machine did not wait for each other's closes

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** A save by rename after both had read the file deleted the document (clients6-6). A save that was closed through one mount was invisible in the other (clients6-7).
- **Cause:** The mounts share a connection and its client GUID. The fixes of [clients5-10](clients5-10.md), [clients5-11](clients5-11.md) and [saves1-7](saves1-7.md) waited only for another GUID.
- **Fix:** A Linux handle of another user with another lease key counts as another mount's (`mayShareMountWith`).
- **Tests:** `TestRenameWaitsForLateCloseOfAnotherMount`, `TestOpenForAttributesWaitsForDeferredCloseOfAnotherMount`, and `test/regression/run.py clients6-6 clients6-7`.
- **Cost:** The waits of those fixes, at most 2 s, now apply between such mounts too.
- **Limit:** Two mounts of one user that share a connection but no cache still count as one, so a closed save can be invisible in the other until its CLOSE arrives. That was read from the code.
