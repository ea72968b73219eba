# edits2-8: an outage served a half-written file under a name that was never read

- **Found by:** A model tester of the fixes to conflict verdicts.
- **Symptom:** As in [edits2-5](edits2-5.md), where the destination had no cached version.
- **Cause:** A rename carries the version served to the new name.
- **Fix:** A name that never had the document gets only the very data that was renamed to it. Otherwise the read fails. This replaced a rule for names that only add an extension.
- **Test:** `outages/outage_serves_partial_file_at_unread_name.py`.
- **Cost:** A document that another office changed and then renamed is unreadable in an outage until its new version is fetched. It cannot be told from a temporary file with an unknown name,
  which `outages/outage_serves_partial_file_of_unrelated_name.py` shows.
- **Narrowed:** The cached version follows the rename if another device wrote the next one, or a save by temporary file replaced it. With one author who saves in place it [stays open](../outage-reads.md#renamed-files).

## Built and not kept

One author's earlier version is carried if it has 90% of the new size. The script passed, and three variants with a nearly whole temporary file showed no harm, for a reason that was not traced. A size does not show that a file is whole, so it is a guess. Rules on `previous_names` and `line_id` did not pass the script.
