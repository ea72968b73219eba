# bucket-12: a tag kept old imported data under the name

- **Found by:** a model tester of the bucket tools.
- **Symptom:** Every later write of the key went to a conflict copy.
- **Cause:** The importer compared content hashes, which cover named streams.
- **Fix:** It also compares the data ID.
- **Tests:** `TestTagDoesNotDisplaceAWrittenKey`; `tag_displaces_import.py`.
- **Cost and limits:** The tag stays with the previous version: adopted content cannot have streams, and `import` copies no content.
