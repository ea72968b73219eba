# clients4-7: an unplugged client keeps a file locked for minutes

- **Found by:** a model tester of the area `clients4`.
- **Symptom:** A silent client with a lease that denies writers kept its file locked for over 180 s, and for 150 s without a lease.
- **Cause:** The unacknowledged break suspends TCP keepalive, and the kernel retransmits for about 15 minutes.
- **Fix:** SMB sockets have a `TCP_USER_TIMEOUT` of 150 s, which is what keepalive allows an idle connection. A shorter one would also shorten that.
- **Test:** `test/regression/run.py clients4-7`.
- **Costs and limits:** The 150 s start again at the first unacknowledged message, so the worst case is 300 s.
- **Considered, not built:** Ending a conflicting handle after 35 s of TCP silence. After a short outage of the office's network, a colleague's open would take the file from a live, idle client before its next keepalive.
  `open_files/unplugged_client_keeps_file_locked_for_a_minute.py` is an expected failure.
