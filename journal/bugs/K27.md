# K27: a file went backwards after an interrupted read

- **Found by:** A review of the code by a model.
- **Symptom:** A user could get the start of a new version, an error, and then the whole old version.
- **Cause:** Such a user was refused the old version only at offsets other than 0.
- **Fix:** Such a user is refused it altogether. Staying readable and never going backwards conflict here, and the error wins over the wrong answer.
- **Test:** "an outage during the read of an arriving version leaves the cached one readable for other users" in `test/scenarios/testdata/failures.txt`.
- **Cost and limits:** That user cannot read the file until the outage ends.
