# assumptions-10: a restart emptied the Kerberos replay cache

- **Found by** a model tester of assumptions about Kerberos, on real processes.
- **Symptom.** With `smb.allow_unsigned`, a recorded logon gave a session after a restart.
- **Cause.** The cache is only in memory.
- **Fix.** With that setting, an authenticator that is dated before the server started is refused. That also covers a takeover. Refusing every logon for the whole clock skew, as RFC 4120 asks, would close the office for five minutes after each restart.
- **Test.** `TestKerberosRefusesAReplayAfterARestart`, and the regression script.
- **Cost.** With that setting, a client whose clock is behind waits by that much after a restart. The logon of a client whose clock is ahead by more than the time from that logon to the restart can still be replayed.
