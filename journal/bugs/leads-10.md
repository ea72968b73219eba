# leads-10: a replacement with the primary's name served beside it

- **Found by** the model tester of leads.
- **Cause:** The rejected peer counted as silent, and the record was matched by name.
- **Fix:** A member that has heard its own name from the peer makes no claim by the record.
- **Test:** `TestReplacementWithThePrimarysNameDoesNotServe`.
