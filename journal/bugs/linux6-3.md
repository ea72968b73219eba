# linux6-3: an open that crosses a break withholds a Linux program's saves (open)

- **Found by:** a model tester of the area `linux6`.
- **Symptom:** While a program repeats open, write and close at intervals under a second, its writes reach no other office, and a colleague's open waits. An orderly stop makes them a cut-off save.
- **Cause:** A CREATE during the break is answered with the old state. The kernel adopts and acknowledges that state, which `AcknowledgeLeaseBreak` in `smb/files/lease_break.go` refuses. A break for publication has no timeout and is not repeated, so the kernel goes on reusing its handle.
- **Test:** `test/regression/run.py linux6-3`, as an expected failure.
