# assumptions-9: the domain's Guest account logged on

- **Found by** a model tester of assumptions about Kerberos, on real processes.
- **Symptom.** An enabled Guest account read and deleted files as an authenticated user.
- **Cause.** Every ticket gave a token with Authenticated Users.
- **Fix.** The account with relative ID 501 is refused.
- **Test.** `TestKerberosRefusesGuest`, and the regression script.
