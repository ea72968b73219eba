# rights4-4: a file that comes back after a delete loses rights that its site had kept

- **Found by:** a model tester, as the other order of [rights4-1](rights4-1.md). df049876 does not have it.
- **Shows as:** one office's delete of a file is stored. A cut-off office moves the file to another project, or edits it and gives a user an own entry, and removes that user from the old project. Once it reconnects, the file comes back and the user is denied.
- **Cause:** `restrictRevivedFile` also applies the revocations of the site that brings the file back, although that site had the file when it made them.
- **Test:** `access/revived_file_loses_rights_that_its_site_kept.py`, expected to fail.
- **Fix:** none was tried.
