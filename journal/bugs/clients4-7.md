# clients4-7: an unplugged client keeps a file locked for minutes (open)

- **Found by:** a model tester of the area `clients4`.
- **Symptom:** A silent client with a lease that denies writers kept its file locked for over 180 s, and for 150 s without a lease.
- **Probable cause:** The unacknowledged break suspends TCP keepalive, and SMB sockets have no `TCP_USER_TIMEOUT`. No fix was attempted.
- **Test:** `test/regression/run.py clients4-7`, an expected failure.
