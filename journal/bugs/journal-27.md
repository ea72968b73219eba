# journal-27: a new local account with a former user's name gained that user's access

- **Found by:** A model, from the journal.
- **Symptom:** The new account read the former user's private file.
- **Cause:** The SID derives from the name, so that it is equal at every site.
- **Fix:** A gateway records the users that it starts with, and refuses the logons of a removed name that returns with another password. Cost: a user who really returns needs `is_former_user`.
- **Rejected:** Giving the account another SID. Sites that had not seen the removal would give it the old one.
- **Remains:** A gateway that never started without the name, as when the account is replaced in one edit, sees only a changed password.
- **Test:** `access/new_account_inherits_access_of_former_user.py`, which failed before the fix. It demanded a refused read, and now demands a refused logon.
- **Expected failure:** `access/replaced_account_inherits_access.py` shows what remains.
- **Attempt, built and not kept:** refusing any changed password without `is_former_user`. The script passed, but an ordinary change of a password then gave `STATUS_LOGON_FAILURE`. The two edits give the same configuration.
