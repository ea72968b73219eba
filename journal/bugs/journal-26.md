# journal-26: migrate ignores the directories of a link's target, and share permissions

- **Found by:** a model, from the journal.
- **Showed as:** a user whom Samba refuses read the copy of a link into a closed directory, and a share with `valid users`.
- **Cause:** a client is shown neither.
- **Fix:** for links, a run first lists the whole share, and limits a copy by every closed directory that lists its file ID. The entry `..` tells a link to a directory from its target. Two names of a file cannot be told apart, so both are limited, hard links too, and reported. Cost: one more listing, and memory for those IDs. A share's security descriptor is read by NetrShareGetInfo; one that limits anyone, or cannot be read, is a problem. **Still open:** targets that the share does not list, and Samba's options. `valid users` is in no reply to an admitted account, so only a confirmation for every run could cover it, which would protect nothing.
- **Test:** `migration/link_gets_access_of_its_target.py`, `migration/share_permissions_are_reported.py`; `migration/migration_exposes_target_of_link.py` still fails for `valid users`.
- **Second fix:** A run on the Samba server reads the share's options with `testparm`, and reports those that limit access. It makes no copy of a link whose target is in a closed directory that the share does not list.
  Cost: on another host, every run from Samba has a `source` problem, and exits with 3. There, such a link is still copied. The options are reported, not applied.
  `migration/migration_exposes_target_of_link.py` now passes, and `migration/wide_link_exposes_closed_target.py` fails at df049876.
- **Expected failure for what is open:** `migration/remote_run_exposes_target_of_wide_link.py`.
- **Expected failure for what is open:** `migration/valid_users_is_not_applied.py`.
- **Applying `valid users`** was only reasoned about. It would limit the copies as a closed directory does, and memberships are unknown, so `valid users = @staff` would drop the entry of every other group from every file.
