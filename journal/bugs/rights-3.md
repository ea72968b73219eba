# rights-3: after migrate, new files admit the excluded

- **Found by:** a tester (a model).
- **Showed as:** a user whom a Samba directory excludes read a file that was created in its copy.
- **Cause:** denials were not inheritable, while grants were.
- **Fix:** whoever cannot enter a directory gets an inheritable denial, and a default ACL is converted like an access ACL.
- **Test:** `migration/migrated_exclusion_is_not_inherited.py`, `TestConvertedACLsAndNewFilesGrantNoMoreThanPOSIX`.
