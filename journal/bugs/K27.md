# K27: a file went backwards after an interrupted read

- **Found by:** A review of the code by a model.
- **Symptom:** A user could get the start of a new version, an error, and then the whole old version.
- **Cause:** Such a user was refused the old version only at offsets other than 0.
- **Fix:** Such a user is refused it altogether. Staying readable and never going backwards conflict here, and the error wins over the wrong answer.
- **Test:** "an outage during the read of an arriving version leaves the cached one readable for other users" in `test/scenarios/testdata/failures.txt`.
- **Cost and limits:** That user cannot read the file until the outage ends.
- **Why both cannot hold:** A version must be readable within 30 s, which a large one is only while it arrives. Once a user has bytes that the old version lacks, the rest is unreachable and the old version would go backwards.
  A user who has read only bytes that both share could keep the old version. That was not built: it compares every such read, and the user has the new size.
  `open_files/partial_reader_loses_cached_version.py` is an expected failure for that case.
- **Later fix:** A read of an arriving version is compared with the cached one, if that is no longer. The user keeps the cached version until a read has other bytes, or fails. That script failed before and passes now.
  A first build without the rule for failed reads was refuted by the scenario above, whose resumed copy got the end of the file. The cost is the comparison, which was not timed.
  A user who has read new bytes still gets the error, since the alternative goes backwards.
- **Expected failure:** `open_files/failed_reader_loses_cached_version.py` shows the read that fails after one of shared bytes.
