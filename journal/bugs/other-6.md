# other-6: missing files, and needless and duplicate copies, in the 1,000-fault check

| Symptom | State |
|---|---|
| A read finds a file missing | One cause is fixed ([K13](K13.md)). Three runs at bc7138a had none |
| A needless copy | Two of those runs had one each, which fit [check-7](check-7.md). Those of earlier runs were not traced |
| A duplicate copy | Two causes are fixed ([K29](K29.md)). One of those runs still had one, among 11,730 copies. Its cause is not known |

## The remaining duplicate

- **Symptom:** The names 10 and 11 of one office's series held the same save, of a file that three offices saved several times a second in the backup style. Nothing was lost.
- **Circumstances:** One of them resumed from a pause of 11 s, 4 s after that save, and made 10 saves within 0.4 s. None of the three was killed around that time.
- **Attempt:** A model of that file in one process made no duplicate in 388 seeds: 24 without faults, 80 with crashes and 284 with partitions. The gateways' logs do not say which of them stored each name.
