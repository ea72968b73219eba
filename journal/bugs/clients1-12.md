# clients1-12: a backup in an outage got the old version cut to the new size

- **Found by:** SMB clients
- **Symptom:** `smbclient -Tc` succeeded with a truncated file.
- **Cause:** Listings described the head, and opens got its predecessor.
- **Fix:** Partial. Once an outage is detected, a listing describes the version served.
- **Test:** "an outage lists the size of the version that it serves" in `test/scenarios/testdata/fallback.txt`.
- **Cost and limits:** That left listings made before the outage is detected, or in the grace interval. Refusing the previous version to a client that had just listed another size was tried and undone: a file browser then made a cached file unreadable for the whole outage (edits1-9).
- **Second fix:** A listing waits for the new versions of its cached files as an open does: 3 s, or 6 s just after a start. Then it describes what an open gets. See [the options](../outage-reads.md#listings).
  `TestListingDescribesTheVersionThatOpensGet` covers it.
- **Third fix:** An open that only queries attributes waits in the same way, since `cp` and rclone take the size from one. Opens that delete or set attributes do not wait. `outages/stat_gives_size_of_arriving_version.py` failed before.
  Two scripts learned of the arriving version by such a query, and now add `FILE_WRITE_ATTRIBUTES` to it. Waiting for a later marker file instead let the fetch end first. The cost is one wait of up to 3 s in a `stat` for each arriving version.
- **What remains:** A version that is still arriving after 17 s, or 6 s just after a start, is listed.
- **Fourth fix:** A version that a listing or a query of attributes has described counts as served, so the previous one is no longer a fallback ([history5-6](history5-6.md)). A size and the next read now belong to one version, or the read fails.
  `outages/listed_size_cuts_old_version_in_outage.py` failed before. Not covered: the size in the answer to an open that may delete or set attributes.
- **Expected failure for what remains:** `outages/attribute_writer_gets_size_of_arriving_version.py`. An open that may set attributes gave 2 MiB, and the next read the previous version of 3 MiB.
- **Fifth fix:** Such an open still does not wait, since it is a step of a save. For 30 s after it has given the size of an unfetched version, its computer gets no fallback: it reads the new version, or fails. That script failed before.
  The cost is that error, if an outage begins in those seconds, and a lookup in each such open. A program that uses the size later than that can still get the previous version.
  The scripts that learn of an arriving version by such an open now send it from another workstation.
