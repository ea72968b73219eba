# clients4-7: an unplugged client keeps a file locked for minutes

- **Found by:** a model tester of the area `clients4`.
- **Symptom:** A silent client with a lease that denies writers kept its file locked for over 180 s, and for 150 s without a lease.
- **Cause:** The unacknowledged break suspends TCP keepalive, and the kernel retransmits for about 15 minutes.
- **Fix:** SMB sockets have a `TCP_USER_TIMEOUT` of 150 s, which is what keepalive allows an idle connection. A shorter one would also shorten that.
- **Test:** `test/regression/run.py clients4-7`.
- **Costs and limits:** The 150 s start again at the first unacknowledged message, so the worst case is 300 s.
- **Second fix:** An open that conflicts with a share mode starts a check of its holder's connections (`smb/liveness.go`). One that answers none of at least two TCP probes or retransmissions in the next 35 s is closed.
  The period starts with the colleague's request, so an earlier outage of the office's network does not count. The lock lasted 40 s with and without a lease.
- **Tests:** `open_files/unplugged_client_keeps_file_locked_for_a_minute.py` failed before. `open_files/reachable_client_keeps_contested_file.py` has the three clients that must keep their handles.
- **Cost:** A computer that is unreachable for those 35 s, but returns within 150 s, now loses its connection. Its other durable handles wait as usual, and the unflushed writes of the rest become cut-off saves.
- **Limit:** Only a share mode starts the check. A byte-range lock of an unplugged client still lasts 150 to 300 s.
