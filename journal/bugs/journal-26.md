# journal-26: migrate ignores the directories of a link's target, and share permissions

- **Found by:** a model, from the journal.
- **Showed as:** a user whom Samba refuses read the copy of a link into a closed directory, and a share with `valid users`.
- **Cause:** a client is shown neither.
- **Fix:** for links, a run first lists the whole share, and limits a copy by every closed directory that lists its file ID. The entry `..` tells a link to a directory from its target. Two names of a file cannot be told apart, so both are limited, hard links too, and reported. Cost: one more listing, and memory for those IDs. A share's security descriptor is read by NetrShareGetInfo; one that limits anyone, or cannot be read, is a problem. **Still open:** targets that the share does not list, and Samba's options. `valid users` is in no reply to an admitted account, so only a confirmation for every run could cover it, which would protect nothing.
- **Test:** `migration/link_gets_access_of_its_target.py`, `migration/share_permissions_are_reported.py`; `migration/migration_exposes_target_of_link.py` still fails for `valid users`.
