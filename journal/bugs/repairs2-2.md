# repairs2-2, repairs2-5: two finds beside renames

- **Found by:** a model tester of the area `repairs2`.
- **repairs2-2 (fixed).** A cached `plan.dwg.new` that another office renamed to `plan.dwg` and saved was neither prefetched nor readable in an outage. The repair of edits2-8 carries no fallback from such a name, since it may be half-written,
  and dropped the time of use with it. That time is now always carried. Tests: `outages/outage_loses_file_renamed_to_shorter_name.py`, and "a file that loses an extension stays in use" in `test/scenarios/testdata/fallback.txt`.
- **repairs2-5 (fixed).** At format version 1, a revocation missed a file that a cut-off office had renamed before it reused the old name. The put of the old name was chained behind that of the new one,
  so it was planned before the index showed the revocation, which the uploader must see to repeat it ([operator-12](operator-12.md)). At format version 1 a rename's tombstone is no longer chained, which costs a round trip.
  Test: `repairs2/format1_revocation_misses_rename_with_reused_name.py`, which needs the links' delay: it failed 6 of 6 runs before, and none of 10 after.
