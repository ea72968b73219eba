# clients1-11: a stale save undid the emptying of a file

- **Found by:** SMB clients
- **Symptom:** The empty version got no copy.
- **Cause:** Any write leaves half of zero bytes unwritten.
- **Fix:** A device with an older version does not update an empty one in place if it opens it to overwrite, or if the content shows the older version.
- **Test:** "a stale save does not silently undo a truncation" in `test/scenarios/testdata/kept_evidence.txt`.
- **Cost and limits:** A first version without those conditions made a copy at an append to an emptied log (edits1-11).
