# feed2-4: the repair of a fork lost the order between sites

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** One site made a directory and another saved in it. If the second started first after the repair, the files appeared in `/recovered <id>` without the inherited ACL. With a sequencer, one working site was enough.
- **Cause:** Each gateway republished only its own records.
- **Fix:** The first gateway republishes every site's records in feed order, and notes the last submission of each writer in `feed-republished`, so that later rebuilds do not repeat them. A site whose pending changes are in a directory that its index lacks uploads only after that.
- **Tests:** `TestDisplacedChangesAreRepublishedOnceForAllSites`; `fork_repair_reorders_two_sites.py`.
- **Cost and limits:** Gateways that start together repeat each other's records, which the apply function tolerates. A conflict name of a republished directory names the republishing site.
