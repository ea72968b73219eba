# journal-8: nobody is told of a notice or a cut-off save

- **Found by:** A model that reviewed the journal.
- **Symptom:** Neither sent a message, and a notice was removed after 30 days although its version was kept.
- **Cause:** The notifier scanned only conflict copies, and gateways expired every notice by its age.
- **Fix:** The notifier also scans reports, and tells the author once for each document and kind, by the same claims. Only auxiliary notices expire by age; `gc` dismisses a listed one when it has deleted its version.
- **Cost:** One claim in the bucket for each report and channel. Notices that nobody dismisses stay in every index, and lengthen each scan of the reports; neither was measured. A gateway of df049876 still removes notices after 31 days.
- **Limits:** A `gc` that is killed between a deletion and its dismissal leaves the notice. So does one of df049876 that stands for several saves.
- **Test:** `TestAuthorIsToldOfNoticesOnceForEachFile`, `TestNoticeLastsAsLongAsItsVersion` and `TestNoticeExpiresAtItsOwnSiteFirst`.
