# storage-16: refused puts are resent every second

- **Found by** the model tester of storage. A backlog of 20 MiB cost 260 MiB in 30 s of refused credentials.
- **Cause:** `GuardPuts` took denied access for an answer, while the feed retries it as an outage.
- **Fix:** After a denied put, a one-byte read has to be answered before the next.
- **Test:** `TestDeniedPutIsNotResentUntilAProbeSucceeds`.
