package scenarios

import (
	"encoding/json"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"sitefs/internal/server/admin"
	"sitefs/internal/server/admin/httpserver"
	"sitefs/internal/server/blocklist"
	"sitefs/internal/server/portal/notify"
)

// countingTransport counts the conflicts in the webhook's messages, without a network.
type countingTransport struct{ conflictCount atomic.Int64 }

func (c *countingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	var message notify.Message
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil {
		return nil, err
	}
	c.conflictCount.Add(int64(len(message.Conflicts)))
	return &http.Response{StatusCode: http.StatusOK, Body: http.NoBody}, nil
}

// B has the slower link, so its put loses.
const (
	earlierSaveArrivesLast = "B write f b$round; wait 5ms; A write f a$round"
	laterSaveArrivesLast   = "A write f a$round; wait 5ms; B write f b$round"
)

func TestConflictThatFollowsASettledOneIsAnnounced(t *testing.T) {
	checkConflictMessages(t, earlierSaveArrivesLast, "200ms")
}

func TestConflictWhoseCopyIsStoredFirstIsAnnounced(t *testing.T) {
	checkConflictMessages(t, laterSaveArrivesLast, "10s")
}

// checkConflictMessages repeats saves, which make a conflict, the deletion of its copy, and pause. Both authors must be told each time.
func checkConflictMessages(t *testing.T, saves, pause string) {
	var transport countingTransport
	defer func(original http.RoundTripper) { http.DefaultTransport = original }(http.DefaultTransport)
	http.DefaultTransport = &transport
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		g := c.gateways[0]
		blockList, err := blocklist.Open(g.disks.files, g.name, c.newLogger("block list"))
		require.NoError(t, err)
		service, err := admin.Listen(admin.Config{
			SiteName: g.name, Site: g.site, BlockList: blockList, Logger: c.newLogger("admin"),
			HTTP: httpserver.Config{Listen: "127.0.0.1:0", TokenDirectory: t.TempDir(), Logger: c.newLogger("admin")},
		})
		require.NoError(t, err)
		notifier := notify.New(notify.Config{SiteName: g.name, Site: g.site, Admin: service, Logger: c.newLogger("notifier"), WebhookURL: "http://webhook.invalid/"})
		c.tasks.Go(func() { _ = notifier.Run(c.ctx) })
		c.runScript("B latency 80ms; share f v1")
		for round := range 120 { // Each round has another offset from the notifier's scans.
			c.runScript(strings.ReplaceAll("A read f; B read f; "+saves+"; conflicts => 1; wait 60s; wait $round70ms", "$round", strconv.Itoa(round)))
			require.EqualValues(t, 2*(round+1), transport.conflictCount.Load(), "an author got no message in round %d", round)
			children, err := g.getClient("user").list("")
			require.NoError(t, err)
			require.NoError(t, g.getClient("user").remove(children[1].Name))
			c.runScript("wait " + pause)
		}
	})
}
