# history5-7: a standby served without saves that its primary had acknowledged

- **Found by** the model tester of recorded histories.
- **Cause:** In an outage, a primary went on alone as soon as its session had ended, but its standby distrusted its copy only after 5 s. If the store returned in between, the standby's claim could win.
- **Fix:** A standby distrusts its copy once its primary is silent and the store has been for 2 s. The primary waits until that must have happened: 4.5 s after it last heard the standby, or 2.5 s in an outage of over 8 s.
  Neither applies if the peer's machine refuses connections, and the primary does not wait for a standby that still hears it.
- **Failed attempt:** Exempting any peer with a recent heartbeat. A reset connection ends the session at once, 1.5 s before the peer counts as lost; 8 of 48 seeds failed.
- **Cost:** Clients wait up to 4.5 s in that double fault. A primary that loses power while the store takes over 2 s to answer needs `--force`; that limit was 5 s.
- **Tests:** `TestStandbyNeverServesAfterItsPrimaryWentOnAlone`, and `outages/short_outage_in_split_hides_saves.py`, which now also has rounds with a longer stall.
- **Remains:** A standby that is itself paused for under 5 s at that moment starts its count again. A link that rejects connections in both directions looks like two ended processes.
- **Second fix:** A candidate that is paused during a claim without its peer now distrusts its copy too, and takes over 10 s later ([outages2-2](outages2-2.md)). `TestDecideAction` has the case; it was not shown on real processes.
- **Second failed attempt:** Ending the exemption for refused connections. Clients would then wait up to 4.5 s whenever a standby's process ends in an outage, and two cases of `TestDecideAction` forbid that. The rejecting link remains.
- **Third failed attempt:** Letting the standby distrust its copy after 2 s also if its peer refuses connections. The primary does not wait in that case, so the standby still served after an outage of 2.25 s, and `TestDecideAction` failed.
- **Expected failure:** `pairs/rejecting_link_hides_saves.py`.
