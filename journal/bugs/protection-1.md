# protection-1: a pair showed as unprotected for a moment, without a fault

- **Found by** one failure of `TestPairShowsItsProtection` under load. Its log lacks the reason, so the link to these causes is inferred.
- **Causes:** The peer counted as unreachable when the lease ended, which a delay of 1.1 s can cause, while the session survives 1.5 s. And a session that had become protected while the store was silent lost that state between the next read and the put that records it.
- **Fix:** The status uses the peer's last announcement for as long as the session can survive, and a session that has been protected no longer waits for the record. The lease and the elections are unchanged.
- **Test:** `TestProtectionOutlastsADelayThatTheSessionSurvives`, `TestProtectionOutlastsThePutThatRecordsIt`.
