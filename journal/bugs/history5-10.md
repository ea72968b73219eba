# history5-10: one uncached read takes over 5 s to fail (fixed for gateways with a sequencer)

- **Found by** the model tester of recorded histories.
- **Cause:** The entry object and the chunks are separate fetches, and each has its own 4 s before it gives up at a short silence.
- **Failed attempt:** One timeout for all fetches of a read. In three runs of `outages/uncached_read_fails_late.py`, 12 of 15 reads then failed after 4.1 s, but the first of each run took 5.0 to 5.5 s. It was undone, since the script neither passed nor failed every time.
  By the code, a relayed request reports progress for as long as its session counts as responsive, which outlasts the link. A fix needs both that timeout and the time of the last packet.
- **Second failed attempt:** That timeout, with two more changes. A relayed request reports progress only after a packet. And a trace of the first read showed a third cause: another request's response had ended the silence, and none began for 1.7 s.
  So a read that had seen 2 s of silence failed after 4.5 s if no content had arrived in the last second.
  It then passed three times, but a tester (a model) found handles4-7: with a store that answers each request after 2.6 s, 4 of 10 uncached reads failed. That is worse than a late error, so all three changes are undone.
  `object_store/slow_store_fails_uncached_read.py` guards against it.
- **Fix:** The requests of the two cases are the same, but the heartbeats of the sessions with sequencers and relays are not. A read fails once all its fetches have taken 4 s, no content has arrived for 1 s, and every session is silent.
- **Cost:** With a store that slow, a read also fails in the 10 s for which all sequencers and relays are silent before their sessions end.
- **Remains:** A gateway without any session has no such evidence, so its read can still take up to 8 s to fail if the link returns for a moment. `outages/uncached_read_without_sequencer_fails_late.py` is the expected failure. The limit is on each READ, not on a sequence of them.
- **Test:** `outages/uncached_read_fails_late.py`, and `TestReadFailsEarlyOnlyOnASilentLinkWithoutContent`.
- **A second case,** in a fault check of four sites: a read failed after 5.06 s across three outages, with no session left. A response after 3.7 s had ended the silence while the read's own request stayed unanswered.
  A read that has seen 2 s of silence now gives up on that one fetch after 4.5 s without content. Unlike in the second attempt, the time is not shared between fetches. `TestUncachedReadFailsWithin5SecondsIfTheSilenceEndsBriefly` took 5.5 s without it.
- **A third case, open,** in the 1,000-fault check at 4679f77d: a read had waited 5.8 s through failures of both relays and two store nodes when its site was cut off, and failed 1 s later. Which of its requests waited is not logged.
- **Also** in `check --edits --faults 150 --rate 8 --projects 6` at a4493e01, seed 8978471273219784064, on four `wan` sites with a relay: one read failed after 5.6 s. The store had lost its leader, and the relay gave up at that moment. It was the only violation among 1,229 saves.
