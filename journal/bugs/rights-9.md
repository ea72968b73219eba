# rights-9: migrate ignores an entry that gives a user less than their group

- **Found by:** a tester (a model).
- **Showed as:** such a user wrote, listed and read at the gateway what Samba denies.
- **Cause:** an entry was compared only with that of everyone, and only for reading and entering.
- **Fix:** a user's entry denies whatever a group's would add. A SID does not show whether it is a user, so the source is asked by LsarLookupSids. Without an answer the entry denies, and that is a problem. Cost: a Windows-style ACL on Samba gets the same denials.
- **Test:** `migration/migrated_user_entry_does_not_limit.py`, `TestConvertedACLsAndNewFilesGrantNoMoreThanPOSIX`.
