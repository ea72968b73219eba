# travel-1: a scanner's read before a traveller's record arrives hides a stale save

- **Found by:** The desktop matrix, in one cell of `scanner-after-travel` on an overloaded machine. Its logs were not kept; scenarios reproduce that result every time.
- **Symptom:** The colleague's edit got neither a copy nor a notice.
- **Cause:** The read made the device's first record in that office, which outranked the older one that arrived later.
- **Fix:** A record says that a first read has made it. A late record of that device then becomes its previous version, at the import or in a review of the whole save.
- **Cost:** Each first whole save of a colleague's stored version has a review after 30 minutes, which fetches that user's records. It was not measured. The matrix has as many notices as before, 266.
- **Test:** `late_records.txt`, of which three cases failed without the fix.
- **Regression:** that review held the replaced version, so `gc --release` kept it for 30 minutes, which `history/release_deletes_history_of_look_alike.py` showed. It no longer does.
- **Second fix:** The review now waits for the record as long as records last, and also covers a partial save and a version that was unstored. After a partial save it compares the shown version,
  and gives the device's record the older one. It takes the replaced version from history, and a version that was released gets a notice.
- **Its cost:** One local row for 30 days for each first edit of a colleague's version, and the review for partial ones too. Not measured.
- **Its test:** Six more cases of `late_records.txt`, which failed without it.
- The review also resumes if the file has left its name by then: [saves11-3](saves11-3.md).
