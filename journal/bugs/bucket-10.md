# bucket-10: a repair ended the retention of the version before it

- **Found by** a model tester of the bucket and backups, on real processes.
- **Symptom.** After a lost entry object was rebuilt, the colleague's version before it was collected after 30 days.
- **Cause.** A rebuilt object names no parent, and a head without a successor counted as judged before.
- **Fix.** An object without a parent stands for the successor of the next older one.
- **Test.** `TestRebuiltObjectRetainsTheVersionBeforeIt`, and the regression script.
