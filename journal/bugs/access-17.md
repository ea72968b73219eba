# access-17: small queries took gigabytes

- **Found by** a model tester of users and ACLs, on real processes.
- **Symptom.** 400 requests that each named one 60 KB attribute 139 times took a gateway to 4.7 GiB.
- **Cause.** The reply repeated the attribute for each mention, and was built before it waited for the budget.
- **Fix.** A repeated name counts once, so the reply is bounded by the attributes and the list, 64 KiB each.
- **Test.** `TestRepeatedAttributeNameIsSelectedOnce`, and the regression script.
