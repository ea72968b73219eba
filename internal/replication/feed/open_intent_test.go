package feed

import "testing"

func TestPutWithAnOpenIntentNeedsOneAppend(t *testing.T) {
	runCluster(t, func(c *cluster) {
		s := c.addSite(250)
		put := s.newPut("a", "data")
		c.check(s.Publish(s.ctx, newIntentRecord(put.Intent)))
		position := s.Statistics().Position
		c.check(s.CommitEntry(s.ctx, put))
		if batchCount := s.Statistics().Position - position; batchCount != 1 || s.getEntry("a") == nil {
			c.Errorf("the commit took %d batches and left %v, expected one batch with its outcome", batchCount, s.getEntry("a"))
		}
	})
}
