# portal-1 and portal-3: the page for staff guessed which paths a user knows

- **Found by:** a model tester of the page.
- **Symptom:** A save from a cut-off office showed the user the new path of a directory that had been moved beneath an unlistable one (portal-1). A harmless rename hid the user's earlier conflicts (portal-3).
- **Cause:** A save that was later than the move counted as knowledge of the path.
- **Fix:** The path hash of the user's load records decides, and the page counts what it hides. [The page's entry](../page-for-staff.md) has the options and costs.
- **Tests:** `TestPortalHidesAMoveThatTheUsersOfficeHadNotSeen`, `TestPortalListsTheConflictsOfARenamedProjectOnceTheUserHasOpenedIt`.
