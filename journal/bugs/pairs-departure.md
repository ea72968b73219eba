# pairs-departure: a stopping standby could exit before its primary knew why

- **Found by:** one failure of `TestSingleGatewayAnswersForItsFormerStandby` on a loaded machine. 300 further runs passed.
- **Symptom:** After the return to one gateway, nobody answered collectors for the former standby's disk.
- **Cause, by reading:** The standby exited once its primary served alone, which a put can bring about before the standby's last heartbeat has been sent.
- **Fix:** It waits until the primary has confirmed a later heartbeat, within the same 3 s. That delays its stop by up to 0.4 s.
- **Test:** No test fails reliably without the fix.
