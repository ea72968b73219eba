# saves1-2: a deferred CLOSE publishes half of the next save

- **Found by:** a model tester of the area `saves1`.
- **Symptom:** After `touch` or an empty append, other offices got the first half of a Linux save.
- **Cause:** The earlier handle's late CLOSE saved its lease's writes; in place, a regression from [clients-4](clients-4.md).
- **Fix:** A CLOSE does not save the writes of a later handle of its lease while it has handle caching, or within 10 s of that handle's overwrite. Testing only the caching failed, since Linux can close after its acknowledgement.
- **Tests:** `TestDeferredCloseDoesNotPublishNextSave`, and `test/regression/run.py saves1-2`.
- **Costs and limits:** In those windows, a write that a program really closes through the older of two descriptors waits for the newer one's flush or close. The requests are the same. Before this fix, such a close did save if the older handle itself had carried the write.
  [clients-4](clients-4.md) has since closed those windows for overwrites.
