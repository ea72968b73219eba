# stress-1: one colliding edit inside a renumbering stops an office

- **Found by** a model tester. While one client renumbered 5,000 files and another office edited one of them, a save in an unrelated directory waited for over 150 s.
- **Cause:** The search for a cycle listed, for each pending change, all earlier changes that its put waits for, and walked the chain of renames again for each of those. It runs under the replica's locks.
- **Fix:** The search follows only each change's direct predecessor, which reaches the same changes. A plan that asks for the prerequisites of many changes computes them oldest first, each from the one before.
- **Measured:** the slowest save elsewhere takes 0.01 to 0.09 s, with one to five edits at either end or in the middle.
- **The same kind:** A log that is rewritten after each of 4,000 files woke every waiting file at each of its saves, and each plan then read the log's whole queue. In an outage the client needed 176 s, and now 14 s. The backlog drains in 27 s instead of 78.
- **Limit:** Plans are still linear in the backlog, and the files of a renumbering still serial.
