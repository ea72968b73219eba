# operator9-8: a closed office reopened if its gateway started before its network

- **Found by:** a model tester.
- **Showed as:** it acknowledged a save although the store had refused its credentials for 30 s.
- **Cause:** the fix of [operator7-8](operator7-8.md) checked once, for 3 s.
- **Fix:** a gateway that has opened in an outage closes its share if the store's first answer is a refusal, and reopens it once the credentials are accepted.
- **Cost:** none. Saves of that outage stay in its state directory.
- **Test:** `administration/closed_office_opens_after_late_network.py`, which failed before.
