# lead-16: a named stream was lost in a race of three offices for one name

- **Found by:** a model tester, once, with no script.
- **Not reproduced:** `TestRaceOfThreeSitesForOneNameLosesNoStream` has three partitioned offices write one name's data and streams, of a new or an existing file, and return in any order. In 1,500 seeds every content ended in a file. It has no kills, renames or deletes.
- **Possibly** it was [core5-6](core5-6.md), which has the same symptom and is fixed.

## A second attempt

`TestRacingRenameChainsLoseNoTag` adds crashes, renames and deletes by up to three sites. In 7,000 seeds it lost one stream, which is [lead-19](lead-19.md). That may have been this bug.
