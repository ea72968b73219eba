# pairs2-4: after an orderly handover in an outage, new in-place edits failed

- **Found by** a model tester. It is a regression of the fix of [pairs-2](pairs-2.md).
- **Cause:** A primary without its peer and the store allowed for writes at the peer, even if the peer's machine refused every connection.
- **Fix:** That refusal ends the precaution, as it does at a takeover (`mayPeerServeUnnoticed`).
- **Test:** `handover_in_outage_refuses_writers.py`.
