# feed2-7: a restart ended the pack checks of a returning retired site

- **Found by:** a model tester of the feed and uploads.
- **Symptom:** A retired site reconnected, and restarted before its backlog was stored. It committed an entry that named collected packs, and `drain` succeeded.
- **Cause:** The start of the checks of [operator1-19](operator1-19.md) was only in memory, while the list of uploaded chunks is durable.
- **Fix:** The start is written to the local state, which a pair shares, before the retirement is applied. The checks last for a day and until the changes from before it are stored. They also run after `rebuild-index` and on a diverged member of a pair, whose index may have passed a retirement unseen.
- **Test:** `restart_ends_pack_checks.py`.
- **Cost and limits:** One read per named pack during that time.
