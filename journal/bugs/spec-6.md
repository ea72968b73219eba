# spec-6: a Windows program's shared handle keeps its computer's listings at the old size (open)

- **Found by:** a tester (a model).
- **Cause:** `listPinnedVersions` applies to every client with a lease key and all sharing.
- **Failed attempt:** applying it only to recognized Linux and macOS clients. `TestListingHasSizeOfVersionBehindSharedHandle` demands it for any client, since one that reuses the handle would read the old version cut to the new size.
- **Test:** `open_files/shared_handle_keeps_listed_size.py`, an expected failure.
- **Repeated** with the facts of the session (a Linux open, or the AAPL context): the script passed, and that test again failed, with a listed size of 6 bytes for a handle that reads 2. It was undone.
