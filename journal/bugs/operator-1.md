# operator-1, access-11: `resolve --keep copy` and `recover` undid a revocation

- **Found by** a model tester of the operator's tools, and one of users and ACLs, on real processes.
- **Symptom.** The revoked user could read and write the file again.
- **Cause.** They published content with the ACL that it had when it was set aside.
- **Fix.** `RestrictFileAccess` is the one function for content that gets a name again. It intersects with every ACL that history checks, stored or inherited.
- **Test.** `TestResolveAndRecoverKeepARevocation`, and the regression script.
