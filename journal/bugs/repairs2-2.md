# repairs2-2, repairs2-5: two open finds beside renames

- **Found by:** a model tester of the area `repairs2`. No fix was tried.
- **repairs2-2.** A cached `plan.dwg.new` that another office renames to `plan.dwg` and saves is neither prefetched nor readable in an outage. The repair of edits2-8 carries no fallback from such a name, since it may be half-written,
  and drops the time of use with it. It is kept because the old bug served wrong bytes. Its script is an expected failure.
- **repairs2-5.** At format version 1, a revocation misses a file that a cut-off office has renamed while it reused the old name. It is a remainder of [operator-12](operator-12.md), not traced. It showed in 5 of 6 runs, so it has no script.
