# Access-based enumeration

**Problem.** A listing showed every name in a directory that the user could list, such as `redundancies 2027.xlsx`. So did change notifications, Previous Versions and `.sitefs-versions`.
Firms that come from Windows or Samba with this feature on would have exposed those names by migrating. `access/listing_shows_unreadable_file.py` showed it.

**The rule** is that of Samba's `user_can_read_fsp`, whose comment derives it from Windows: four read rights in the entry's own descriptor, with none added by its parent. Samba's `smb2.acls.ACCESSBASED` checks it, and passes.
Samba hides nothing from root. Here that is an administrator, who otherwise could not find a file to take ownership of it.

The option is off by default, as on both. With it on, a backup job or a mirroring tool would silently skip what it cannot read, where it now reports an error.

## Notifications

| Option | Verdict |
|---|---|
| Check when a change is published | That runs under the locks of a save, for each watcher, and an inherited descriptor needs lookups |
| Check when it is delivered, by its path | A removed or renamed file has no path left, so every save by temporary file would become `NOTIFY_ENUM_DIR` |
| **The same, but a removal or rename carries its descriptor** | Chosen. It is attached only while a filtered watcher exists, and counts against the user's memory |

A readable file in a hidden directory would reveal that directory's name to a recursive watcher, so every component is checked. If a path is gone and no entry of the batch explains it, the client is told to list again.
Dropping that change would have been silent, and naming it could leak.

## History

A previous version is limited by several descriptors, which its listing did not have. Each listed entry now carries the function that would open it, and the filter runs that. So a listing cannot disagree with an open.
It costs a read of each name's history, in parallel, and only in a share with the option.

**Found on the way.** The first query of a history directory lists all of it, to reserve memory. A named snapshot is read in pages, so it reserved 512 bytes for each of up to 100,000 names that it never kept. It now reserves none.
