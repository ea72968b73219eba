# staff-10: the page for staff showed and searched the names above a share

- **Found by:** A model that tested the page for staff.
- **Symptom:** Links and refusals had the share's path in the volume, and a search matched it.
- **Cause:** They used stored paths.
- **Fix:** Links, forms, searches and the refusals of restores and resolutions start at the share's name. Earlier links still work, so a user can confirm a guess of the whole path.
- **Test:** `TestPortalKeepsToTheShares`.
- **Second fix:** Unless a share is the volume's root, a stored path is refused like any other wrong one. Cost: bookmarks from df049876 to such shares stop working. The test has three such links.
