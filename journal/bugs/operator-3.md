# operator-3: the previous release refused a drained journal as corrupt

- **Found by** the model tester of the operator's tools, after a database had updated 100 pages.
- **Cause:** Content records had parents at volume format 1, which f44568d cannot read.
- **Fix:** Parents are used only from format 2 on. A parent record that 3c69b17 wrote stays until its content is released.
- **Test:** `TestDrainedGatewayReturnsToFormat1Release`.
- **Cost:** At format 1, each flush of a fragmented file journals all of its extents.
