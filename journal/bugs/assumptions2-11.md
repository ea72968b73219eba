# assumptions2-11: Exchange refused the mail about conflicts

- **Found by:** a model tester.
- **Showed as:** no mail through a server that offers AUTH LOGIN but not PLAIN.
- **Cause:** only PLAIN was sent.
- **Fix:** LOGIN is used unless PLAIN is offered, over the same TLS connection.
- **Cost:** none. Only a mock of Exchange was run.
- **Test:** `portal/exchange_refuses_conflict_mail.py`, which failed before.
