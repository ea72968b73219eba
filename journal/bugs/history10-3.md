# history10-3: a file that is deleted in an archived directory appears as a conflict copy in its successor

- **Found by:** a model tester of recorded histories. Release df049876 does not have it.
- **Showed as:** One user renamed `current` to `2026`, made a new `current`, and moved `drafts` into `2026`. A file that she deleted in `2026/drafts`, and the previous version of one that she saved as Word does, appeared as conflict copies in `current`.
- **Cause:** `protectReplacedMember` takes each such delete for a step of a package's save. `hasUsedAsMember` then discounts her records, because `drafts` was moved, although it was moved after the rename and never had a path beneath `current`.
- **Expected failure:** `directories/delete_in_archived_directory_makes_copy.py`.
