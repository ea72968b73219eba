# The cost of a slow node

This is the baseline for work on slow nodes, with the testbed's faults. Nothing has been changed for them yet.

`up --profile wan --sites 3 --relays 2 --store-nodes 1`, and `load --duration 45s --mean-size 65536 --sessions 20 --files-per-project 10 --reads-per-save 1 --min-poll-interval 10ms`.
The fault lasts for the whole measurement. Files are an eleventh of their full size, so 4 Mbit/s stands for 50.
Each row is one run at 66da90b8, with about 1,900 samples, on a saturated machine. Times are in ms.

| Fault | Save-to-open p50; p99; maximum | Acknowledgement p99 |
|---|---|---|
| None | 264; 511; 728 | 258 |
| `slow-link=4 relay1` | 249; 1,001; 4,482 | 37 |
| `pause-periodically=800ms relay1` | 303; 1,805; 9,725 | 43 |
| `pause-periodically active-sequencer` | 263; 1,657; 2,510 | 283 |
| `slow-link=4 active-sequencer` | 333; 3,299; 5,249 | 420 |
| None, with `--pairs` | 271; 655; 1,041 | 476 |
| `slow-disk site01b` | 399; 2,957; 3,935 | 4,552 |
| `pause-periodically site01b` | 350; 1,294; 2,036 | 1,972 |

Acknowledgements of under 500 ms show the machine's load, not the fault. Relays carry only large files, which are rare at this size, so their rows understate the cost.
