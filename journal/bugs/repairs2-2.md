# repairs2-2, repairs2-5: two finds beside renames

- **Found by:** a model tester of the area `repairs2`.
- **repairs2-2 (fixed).** A cached `plan.dwg.new` that another office renamed to `plan.dwg` and saved was neither prefetched nor readable in an outage. The repair of edits2-8 carries no fallback from such a name, since it may be half-written,
  and dropped the time of use with it. That time is now always carried. Tests: `repairs2/outage_loses_file_renamed_to_shorter_name.py`, and "a file that loses an extension stays in use" in `test/scenarios/testdata/fallback.txt`.
- **repairs2-5 (open, no fix tried).** At format version 1, a revocation misses a file that a cut-off office has renamed while it reused the old name. It is a remainder of [operator-12](operator-12.md), not traced. It showed in 5 of 6 runs, so it has no script.
