# Policers and shallow queues

The transport's controller took delay as the only sign of congestion. Behind a policer or a 5 ms queue it lost a fifth of all packets on the link.
