# K51: offices show different write times for one directory (open)

- **Found by:** a model's review of the journal and tests of 3c69b17.
- **Cause:** A directory's time also advances for changes that are never stored, and for changes that arrive late. Only one office knows of either.
- **Why no fix was made:** Dropping the local part makes a time go backwards, or lets a scanner that compares times miss late files. Publishing it costs a feed record for each temporary file, and each late arrival would have to be published by every office.
  [Directory times](../directory-times.md) has the options.
- **Tried:** Temporary names did not advance the local time. The existing tests of directory times passed, but it was not kept: a document with such a name would not change its directory's time during an outage, and late arrivals would still differ.
- **Test:** `directories/directory_times_differ_between_sites.py`, an expected failure.
