# operator1-19: a retired site stored an edit that named deleted packs

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After it reconnected, `drain` succeeded and the file was unreadable, although the site had every byte.
- **Cause:** The collector did not wait for the site, whose memory still held manifests and puts from before.
- **Fix:** For a day after a site sees its own retirement, or loads a snapshot behind the floor, each commit first checks that its packs exist. If one does not, the content is prepared again without trusting cached manifests. A restart within the process was tried first, but it broke a running `drain`.
- **Tests:** `TestRetiredSiteDoesNotCommitAMissingPack`; `returning_site_stores_deleted_packs.py`.
- **Cost and limits:** One read per named pack during that day.
- **Second fix:** A save whose own uploaded packs were collected stayed pending, because every attempt reused them. The cache now forgets the packs that the check finds missing. Test: `retired_site_never_stores_collected_upload.py`, which takes over a minute because `gc` waits for a fence.
