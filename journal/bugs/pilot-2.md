# pilot-2: a gateway that was retired while cut off stored saves as the outage ended

- **Found by:** a model tester.
- **Showed as:** saves that it accepted after its retirement reached the other offices when its link returned.
- **Cause:** the uploader and the check of the retirement raced.
- **Fix:** after an outage, each put and each published change waits until the feed is current or the store has answered the check. A retirement in the feed holds them too.
- **Cost:** one read, and up to 0.35 s, after each outage.
- **Test:** `administration/retired_site_stores_saves_as_outage_ends.py`, which failed before.
- **What remains:** it serves its cache while it is cut off, as the brief demands of any gateway. A directory change of the first 10 s of the outage is already queued, and is still sent.
- **Expected failure for what remains:** `administration/retired_site_sends_directory_change.py`. A directory that was made as the outage began reached another office after the retirement.
- **Attempt, built and not kept:** holding the queue. A hold on new submissions alone failed the script, since the inbox put is already being retried. With a hold on each retry too, the script passed.
  But the gateway's last status follows in the same numbered sequence. A connected gateway that was retired then exited after 10.4 s with `context deadline exceeded`, without repeating its retirement in the feed, where a racing status can replace it. Dropping the queue and sending that status as a new writer was not built.
