# linux6-4: an orderly stop cuts off a Linux write just before its CLOSE (open)

- **Found by:** a model tester of the area `linux6`.
- **Symptom:** `open`, `write` and `close` succeed during a SIGTERM, and the file stays empty. With six writers, ten stops lost two to four files. See [clients6-2](clients6-2.md).
- **Cause:** `DrainDeferredCloses` in `smb/files/drain.go` admits new writers without handle caching, and does not wait for them. The kernel sends WRITE and CLOSE inside `close()`, but reports only the WRITE's result.
- **Test:** `test/regression/run.py linux6-4`, as an expected failure.
