# history-9: a backlog through one temporary name hardly drains

- **Found by** the model tester of history. Of 51,000 saves from an outage, 12 were stored in the first minute.
- **Cause:** The hold of a temporary file counted from the first use of its name, so the file was stored. It then stayed live, and every save needed its own puts. Each plan was also quadratic in the queue.
- **Fix:** The hold counts from the last creation. A stored temporary file is removed before its name is used again. A plan looks only as far as one put reaches, and searches by ID.
- **Test:** `TestSavesThroughOneTemporaryNameSharePuts`.
