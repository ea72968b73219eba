# assumptions-10: a restart emptied the Kerberos replay cache

- **Found by** a model tester of assumptions about Kerberos, on real processes.
- **Symptom.** With `smb.allow_unsigned`, a recorded logon gave a session after a restart.
- **Cause.** The cache is only in memory.
- **Fix.** With that setting, an authenticator that is dated before the server started is refused. That also covers a takeover. Refusing every logon for the whole clock skew, as RFC 4120 asks, would close the office for five minutes after each restart.
- **Second fix.** A logon from a fast clock could still be replayed. With a keytab, connections of the first 10 minutes must now sign, which a replay cannot. By then every earlier authenticator has expired.
- **Test.** `TestSigningIsRequiredWhileKerberosReplayIsPossible`, `TestKerberosRefusesAReplayAfterARestart`, and the regression script.
- **Cost.** With that setting, a client whose clock is behind waits by that much after a restart. Connections that begin in those 10 minutes sign for as long as they last.
