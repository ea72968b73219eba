# clients4-7: an unplugged client keeps a file locked for minutes

- **Found by:** a model tester of the area `clients4`.
- **Symptom:** A silent client with a lease that denies writers kept its file locked for over 180 s, and for 150 s without a lease.
- **Cause:** The unacknowledged break suspends TCP keepalive, and the kernel retransmits for about 15 minutes.
- **Fix:** SMB sockets have a `TCP_USER_TIMEOUT` of 150 s, which is what keepalive allows an idle connection. A shorter one would also shorten that.
- **Test:** `test/regression/run.py clients4-7`.
- **Costs and limits:** The 150 s start again at the first unacknowledged message, so the worst case is 300 s.
- **Second attempt, undone (853c809c):** An open that conflicted with a share mode closed the holder's connection if that answered no TCP probe in the next 35 s. The lock then lasted 40 s.
  But an outage of 18 s was enough to cut off a live client's save ([handles6-1](handles6-1.md)), which is worse than the wait.
- **Expected failures:** `open_files/unplugged_client_keeps_file_locked_for_a_minute.py` and `open_files/unplugged_client_keeps_range_lock_for_a_minute.py`.
