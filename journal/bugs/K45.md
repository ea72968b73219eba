# K45: the stand-in store can lose an object with two of its three disks (open)

- **Found by:** the model that built that store; it was an accepted limit.
- **Why no fix is possible:** The store has to accept puts while one node is down, so an acknowledged object may be on only two disks, and is lost with both. That holds for any body size.
- **Not attempted:** A node cannot start while another is down, and the linearizability run has no partitions or power loss. No deployment uses this store.
