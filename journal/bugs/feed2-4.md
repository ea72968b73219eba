# feed2-4: the repair of a fork loses the order between sites (open)

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** One site made a directory and another saved in it. If the second starts first after the repair, the files appear in `/recovered <id>` without the inherited ACL.
- **Cause:** Each gateway republishes only its own records.
- **Fix:** None tried. The first gateway could republish every site's records in feed order, but each later one would repeat them over newer changes, so it needs a shared record of what was republished.
- **Test:** `fork_repair_reorders_two_sites.py`, expected to fail.
