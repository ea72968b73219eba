# K33: the first large upload after a start waited on a dead connection

A model found it. [links2-3](links2-3.md) has its cause, what was tried, the cost and the test.
