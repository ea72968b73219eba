# suspect-5: gc deletes a draft under an open recovered file

- **Found by:** a tester (a model).
- **Showed as:** reads of the open file failed, and its next edit became a damaged save.
- **Cause:** `gc` deleted a removed draft's last state at once, without the gateways' holds.
- **Fix:** that state stays as long as its tombstone, and is then deleted only after every gateway has answered and none holds it. A first attempt waited for the gateways before deleting any state, which stalled `gc` behind the lost disk. Cost: one more state of each draft for the retention period.
- **Test:** `administration/gc_deletes_draft_under_open_recovered_file.py`.
