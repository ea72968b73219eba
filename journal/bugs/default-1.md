# default-1: under an unrestricted root, any user can lock others out of a subdirectory

- **Found by:** A model, from the journal.
- **Symptom:** One user replaced the ACL of another's directory in a new volume.
- **Cause:** Everything beneath a root without an ACL inherits full control for all users.
- **Fix:** None; **open**, and none was built. The manual promises that default, and tells administrators to restrict the root first.
- **Test:** `access/any_user_closes_directory_of_new_volume.py`, an expected failure.
