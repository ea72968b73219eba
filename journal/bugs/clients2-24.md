# clients2-24: a FLUSH succeeds without saving

- **Found by:** a model tester of the area `clients2`.
- **Symptom:** A client without leases flushed through its second handle beside a colleague's refused write, and a kill lost its write. A regression.
- **Cause:** The handle seemed to have nothing to flush, because own writes were those of its lease key.
- **Fix:** They are those of its device.
- **Tests:** `test/regression/run.py clients2-24`.
