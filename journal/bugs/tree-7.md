# tree-7: remote directory renames stalled an office with many open files

- **Found by:** a model tester of the directory tree.
- **Cause:** Each rename walked the ancestors of every open file twice: for its alias, and for the SMB server's leases.
- **Fix:** One index of the directories with open files serves a batch of events, and the event lists the open descendants.
- **Failed attempt:** With only the alias fixed, a cached read still took 18.9 s.
- **Test:** `directories/directory_renames_stall_busy_office.py`.
