# assumptions-8: a 200 without an ETag counted as a stored pack

- **Found by:** a model tester of the assumptions about S3.
- **Symptom:** A proxy's page in answer to a put made a save count as stored, and no other office could read it.
- **Cause:** `Put` returned an empty version as a success.
- **Fix:** A put, read, head or multipart completion without an ETag has an unknown outcome. So has a put without a version ID, also through a relay of an earlier release.
- **Tests:** `TestResponseWithoutItsResultHasAnUnknownOutcome`; `put_without_etag_counts_as_stored.py`. The HTTP handlers of older tests now send these headers.
