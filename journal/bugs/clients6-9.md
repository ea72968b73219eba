# clients6-9: a Linux save by rename deleted a document that a colleague had open

- **Found by:** a model tester of the area `clients6`.
- **Symptom:** `sed -i` failed, and the document was deleted at every office once the colleague closed it.
- **Cause:** The rename got `ACCESS_DENIED`, as MS-FSA requires. The kernel then unlinks the target and retries, which fails while that delete is pending.
- **Fix:** A Linux session gets `SHARING_VIOLATION`, after which the kernel unlinks nothing. So it does if a named stream of the source is open, which had the same effect. The open of a rename now identifies the kernel too.
  The kernel does not retry after that status, so the rename first waits 1.5 s for the target to be closed.
- **Tests:** `TestLinuxRenameBesideOpenHandleIsSharingViolation`, `TestLinuxRenameWaitsForCloseOfTarget`, and `test/regression/run.py clients6-9`.
- **Cost:** The save still fails, now with `EBUSY` and 1.5 s later.
- **Limit:** A rename that access rights or the read-only attribute of an [unopened](linux6-1.md) target prevent still gets `ACCESS_DENIED`. The kernel then deletes a target that the user may delete, even if its retry fails.
- **Test of the remainder:** `linux_client/linux_denied_rename_deletes_target.py` is an expected failure. Its user may not add a file to the target's directory.
- **Later:** Closed: where access rights refuse its rename, Linux gets `MEDIA_WRITE_PROTECTED`. Linux 6.1 maps no status to `EPERM` (`TestLinuxRenameIsNeverAnsweredWithAccessDenied`).
