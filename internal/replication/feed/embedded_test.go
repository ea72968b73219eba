package feed

import (
	"testing"

	"sitefs/internal/filesystem/namespace"
)

func TestLateResolverDoesNotRepeatAnEmbeddedPut(t *testing.T) {
	runCluster(t, func(c *cluster) {
		resolver := c.addSites(10)[0]
		outer := resolver.newPut("first", "data")
		var err error
		outer.Object, err = EmbedPuts(outer.Object, []EmbeddedPut{{EntryPut: resolver.newPut("collected", "data")}})
		c.check(err)
		c.check(resolver.CommitEntry(c.ctx, outer))

		// The outcome has been applied, and the embedded name is absent as after a delete and a collection.
		header, _ := c.readStored("first")
		entry := resolver.getEntry("first")
		c.check(resolver.commitEmbeddedPuts(c.ctx, namespace.NewEntry(header, entry.Etag, entry.VersionId)))
		if revived := resolver.getEntry("collected"); revived != nil {
			c.Fatalf("the embedded name has the entry %v, expected none", revived)
		}
	})
}
