# limits-3: a recent disk image lost load records unnoticed

- **Found by:** A model's review of the limits of the promises.
- **Symptom:** A gateway is restored from an image that is newer than its last status in the bucket, as one from an outage is. A user who loaded a file after the image was taken replaced a colleague's version with no copy.
- **Cause:** That image has the same bytes as a disk that lost power at that moment, and nothing outside the disk has heard of the load.
- **Fix:** Both are treated alike. For 30 days after a start that followed no clean stop, a save by a user with no record of the file makes a copy of any version that arrived after the disk's feed position.
- **Test:** `damage/recent_disk_image_loses_load_records.py` and `test/scenarios/testdata/unclean_restart.txt`. `stale_saves/clean_restart_makes_no_copy.py` guards the clean stop.
- **Cost:** In those 30 days, replacing such a version unread makes a copy instead of a [report](K16.md).
- **Second fix:** A scanner's read between the restore and the stale save counted as the device's only load, so there was neither copy nor report. The record now says so.
  After its acknowledgement the save is compared with the last version from before the restart, and gets a copy if it shows that version and a report if it shows nothing. Test: `damage/scan_after_recent_disk_image_is_not_noticed.py`.
  The first form of this fix reported every such save ([saves5-5](saves5-5.md)).
- **Remains:** No copy if the content shows nothing (`damage/scan_after_recent_disk_image_gets_no_copy.py`, an expected failure), which is [K16](K16.md).
  An image of a stopped gateway that then ran only in an outage equals a clean restart, and a pair is exempt: those saves are only reported, and not after a scan.
- **Third fix:** A recognized file-level copy now counts as such a restart, also after a clean stop and in a pair. `restore/backup_of_stopped_office_loses_load_records.py` failed without it.
  The copies above now also follow a move of the state directory. Block images of a stopped gateway or a pair remain.
- **Fourth fix:** A pair's member that starts from its own disk after a reboot with no clean stop now counts as such a restart too. Test: `TestPairMemberThatStartsFromAnImageReviewsFirstEdits`.
  Its cost is that of [saves5-5](saves5-5.md), after a power loss of both members. An image of a stopped gateway that then ran only in an outage remains: no byte on the disk or in the bucket differs from a clean restart.
