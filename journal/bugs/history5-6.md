# history5-6, lead-5: an office listed version 9 of a file, and then read version 4

- **Found by** the model tester of recorded histories.
- **Causes:** An office stopped fetching a file after three unopened versions, but kept the last fetched one as its fallback. Listings left no record. A pause of the process counted as silence of the store.
- **Fix:** An office fetches every version for 3 days after a use; only the sequencer's pushes still end after three.
  A listing or a query of attributes that describes a later version than the one served makes it the version served, durably, and fetches it if the earlier one was cached. That also covers files unused for 3 days, header reads, crawlers and slow fetches.
  The monitor counts at most 500 ms of each gap in the process's execution as silence.
- **Cost:** An office receives all versions of a file that it has used, as at 9e351ba, and a listing fetches the changed files that it had cached. Each page of a listing scans the names' states.
  If an outage interrupts the fetch of a version that has been listed, the file is unreadable until the outage ends. A version is listed unfetched only 17 s after its arrival, or if the file was not in use.
  [outages2-1](outages2-1.md) narrows this to fetches that a listing cannot wait for. No rule keeps all three promises there: the new version must appear within 30 s, the old one must not follow it, and only the old one is cached.
- **Tests:** `TestListedVersionsNeverGoBackwards` (8 of 16 seeds fail without the record of listings), `TestMonitorIgnoresPausesOfTheProcess`, `TestSubscriptionLastsThreeDaysAfterAUse` and `outages/occasional_reader_gets_old_version.py`.
  Eleven scripts waited for a listing to show an unfetched version, and then expected its predecessor. They now learn of it through an open that may set attributes.
- **Remains:** Such an open, or one that may delete, gives the new size without a record. After a user has read part of an arriving version, other users still get the previous one in an outage (K27).
