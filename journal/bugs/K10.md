# K10: a cached file was unreadable in an outage

- **Found by:** Seeds 100191526 and 100576642 of the simulation at 3c69b17, traced there with a log of each name's version served.
- **Cause of the first:** That of [K11](K11.md), which is fixed: a second open replaced the version served while the first was being read.
- **Cause of the second:** An unstored save merged with another site's tag, and the result then lost a collision. Only the merged content was stored, but the name still fell back on the save before it, whose content had left the journal.
- **Fix:** When another site's version arrives, a cached successor with the data of the version served takes that version's place.
- **Test:** "a save that merged with a tag and then lost its name stays readable in an outage" in `test/scenarios/testdata/fallback.txt`.
