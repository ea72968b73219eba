# pairs-19: an incomplete copy filled the disk

- **Found by** the model tester of pairs.
- **Cause:** Only a session cleared the unused slot.
- **Fix:** A term does too.
- **Test:** `TestTermDeletesAnIncompleteCopy`.
