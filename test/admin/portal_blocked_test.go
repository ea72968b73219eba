package admin

import (
	"fmt"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
	"sitefs/testbed/cluster"
)

// The conflict arises only after the block, which the sending gateway misses during its partition.
func TestBlockedAuthorGetsNoMessage(t *testing.T) {
	received := mailbox{hasRefusedPost: true}
	receiver := httptest.NewServer(&received)
	t.Cleanup(receiver.Close)
	f := newPortalFixture(t, 2, fmt.Sprintf("portal.webhook_url = %q", receiver.URL))
	alice, mallory := f.connect(0, "alice"), f.connect(1, "mallory")
	alice.save("p/plan", "base")
	mallory.waitForContent("p/plan", "base")
	f.Apply(cluster.Partition, "site01")
	alice.save("p/plan", "by alice")
	mallory.save("p/plan", "by mallory")
	f.requireExit(0, 1, "drain")
	f.requireExit(3, 1, "block", "alice", "--timeout", "1s")
	f.waitUntil("the block is in the bucket", func() bool {
		_, err := f.openBucket().Get(t.Context(), ".sitefs/blocked-users.json", objectstore.GetOptions{})
		return err == nil
	})
	f.Apply(cluster.Heal, "site01")

	f.waitUntil("both claims are marked as sent", func() bool { return f.countSentAuthorClaims() == 2 })
	_, posts := received.listReceived()
	require.Equal(t, []string{"mallory plan"}, posts)
}
