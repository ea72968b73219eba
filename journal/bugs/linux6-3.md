# linux6-3: an open that crosses a break withholds a Linux program's saves

- **Found by:** a model tester of the area `linux6`.
- **Symptom:** While a program repeats open, write and close at intervals under a second, its writes reach no other office, and a colleague's open waits. An orderly stop makes them a cut-off save.
- **Cause:** A CREATE during the break is answered with the old state. The kernel adopts and acknowledges that state, which `AcknowledgeLeaseBreak` in `smb/files/lease_break.go` refuses. A break for publication has no timeout and is not repeated, so the kernel goes on reusing its handle.
- **Fix:** 50 ms after a Linux client's refused acknowledgement, `scheduleBreakRetry` repeats the break with a new epoch.
- **Tests:** `TestBreakIsRepeatedAfterRefusedLinuxAcknowledgement`, and `test/regression/run.py linux6-3`.
- **Cost:** A mount that never lowers its state gets up to 20 breaks a second until the file is closed or the break times out. That was read from the code.
