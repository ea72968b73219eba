# report-80: a slow mail server got a message repeatedly

- **Found by:** a model tester.
- **Showed as:** one message about every 20 s, without end.
- **Cause:** a session had 20 s, and an unconfirmed message counted as refused.
- **Fix:** it has 50 s, and a message whose data was sent three times counts as delivered.
- **Cost:** a silent server delays other users' messages by 50 s for each attempt. The limit of three has no test, since it takes minutes.
- **Test:** `portal/slow_mail_server.py`, which failed before.
