package presence

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/testseed"
)

const (
	oneWayDelay = 250 * time.Millisecond
	// announcementDelay is the most that an announcement may take on a working channel.
	announcementDelay = 2*sampleInterval + oneWayDelay + time.Millisecond
)

// network connects the channels of one kind.
type network struct {
	mu                      sync.Mutex
	channels                []*fakeChannel
	random                  *rand.Rand
	lossPercent             int
	jitter                  time.Duration
	messageCount, sizeBytes int
}

type fakeChannel struct {
	network *network
	isDown  atomic.Bool
	accept  func([]byte)
}

func (n *network) addChannel() *fakeChannel {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.channels = append(n.channels, &fakeChannel{network: n})
	return n.channels[len(n.channels)-1]
}

func (n *network) takeTraffic() (messageCount, sizeBytes int) {
	n.mu.Lock()
	defer n.mu.Unlock()
	messageCount, sizeBytes, n.messageCount, n.sizeBytes = n.messageCount, n.sizeBytes, 0, 0
	return messageCount, sizeBytes
}

func (n *network) setFaults(lossPercent int, jitter time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.lossPercent, n.jitter = lossPercent, jitter
}

func (c *fakeChannel) IsConnected() bool { return !c.isDown.Load() }

func (c *fakeChannel) Send(_ context.Context, message []byte) error {
	n := c.network
	n.mu.Lock()
	defer n.mu.Unlock()
	n.messageCount, n.sizeBytes = n.messageCount+1, n.sizeBytes+len(message)
	for _, receiver := range n.channels {
		if accept := receiver.accept; accept != nil && receiver.IsConnected() && n.random.IntN(100) >= n.lossPercent {
			time.AfterFunc(oneWayDelay+time.Duration(n.random.Int64N(int64(n.jitter)+1)), func() { accept(message) })
		}
	}
	return nil
}

func (c *fakeChannel) Receive(ctx context.Context, accept func([]byte)) error {
	c.network.mu.Lock()
	c.accept = accept
	c.network.mu.Unlock()
	<-ctx.Done()
	return nil
}

type fixture struct {
	t                *testing.T
	sequencers, feed network
}

type office struct {
	*Tracker
	sequencer, feed *fakeChannel
	editors         atomic.Pointer[[]Editor]
	stop            context.CancelFunc
}

func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		random := testseed.NewRand(t)
		test(t, &fixture{t: t, feed: network{random: random}, sequencers: network{random: random}})
	})
}

func (f *fixture) startOffice(site string, hasSequencer bool) *office {
	o := &office{feed: f.feed.addChannel()}
	o.editors.Store(new([]Editor))
	config := Config{Site: site, Feed: o.feed, ListLocal: func() []Editor { return *o.editors.Load() }}
	if hasSequencer {
		o.sequencer = f.sequencers.addChannel()
		config.Sequencers = []Channel{o.sequencer}
	}
	o.Tracker = NewTracker(config)
	var ctx context.Context
	ctx, o.stop = context.WithCancel(f.t.Context())
	go func() { _ = o.Run(ctx) }()
	synctest.Wait()
	return o
}

func (o *office) setWriters(paths ...string) {
	var editors []Editor
	for _, path := range paths {
		editors = append(editors, Editor{Path: path, User: "alice", Address: "192.0.2.1", OpenTime: time.Unix(1, 0), IsWriter: true})
	}
	o.editors.Store(&editors)
}

func (o *office) listPaths(path string) (paths []string) {
	for _, editor := range o.ListEditors(path) {
		paths = append(paths, editor.Path)
	}
	return paths
}

func makePaths(count int) (paths []string) {
	for index := range count {
		paths = append(paths, fmt.Sprintf("projects/%05d.dwg", index))
	}
	return paths
}

func TestOpensAndClosesReachOtherOffices(t *testing.T) {
	for _, hasSequencer := range []bool{true, false} {
		runFixture(t, func(t *testing.T, f *fixture) {
			london, paris := f.startOffice("london", hasSequencer), f.startOffice("paris", hasSequencer)
			for _, paths := range [][]string{{"a"}, {"a", "b"}, {"b"}, nil, {"c"}} {
				london.setWriters(paths...)
				time.Sleep(announcementDelay)
				require.Equal(t, paths, paris.listPaths(""))
				require.Equal(t, paths, london.listPaths(""))
				time.Sleep(time.Hour)
				require.Equal(t, paths, paris.listPaths(""))
			}
			messageCount, _ := f.feed.takeTraffic()
			require.Equal(t, hasSequencer, messageCount == 0)
		})
	}
}

func TestNewOfficeLearnsExistingEditors(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.startOffice("london", true).setWriters("a")
		time.Sleep(time.Minute)
		paris := f.startOffice("paris", true)
		time.Sleep(2 * announcementDelay)
		require.Equal(t, []string{"a"}, paris.listPaths(""))
	})
}

func TestTrafficDependsOnChangesOnly(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		london, paris := f.startOffice("london", true), f.startOffice("paris", true)
		time.Sleep(time.Second)
		f.sequencers.takeTraffic()
		london.setWriters("saved.dwg")
		time.Sleep(sampleInterval - time.Millisecond)
		london.setWriters()
		time.Sleep(time.Minute)
		messageCount, _ := f.sequencers.takeTraffic()
		require.Zero(t, messageCount, "neither a short open nor an idle office sends anything")

		london.setWriters(makePaths(1000)...)
		time.Sleep(time.Second)
		f.sequencers.takeTraffic()
		london.setWriters(makePaths(1001)...)
		time.Sleep(10 * time.Second)
		_, sizeBytes := f.sequencers.takeTraffic()
		require.Less(t, sizeBytes, 300)
		require.Len(t, paris.listPaths(""), 1001)
	})
}

func TestEditorsEndWhenEitherOfficeIsSilent(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		london, paris := f.startOffice("london", true), f.startOffice("paris", true)
		london.setWriters("a")
		time.Sleep(time.Second)
		require.True(t, paris.HasSharingConflict("A", false))
		paris.sequencer.isDown.Store(true)
		require.False(t, paris.HasSharingConflict("a", false))
		paris.sequencer.isDown.Store(false)
		require.True(t, paris.HasSharingConflict("a", false))
		f.sequencers.setFaults(100, 0)
		london.stop()
		time.Sleep(heartbeatsPerLifetime*sequencerHeartbeatInterval + announcementDelay)
		require.Empty(t, paris.listPaths(""))
		paris.mu.Lock()
		defer paris.mu.Unlock()
		require.Empty(t, paris.peers)
	})
}

func TestOfficeWithoutSequencerUsesTheFeed(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		london, paris := f.startOffice("london", true), f.startOffice("paris", true)
		london.setWriters("a")
		time.Sleep(time.Second)
		paris.sequencer.isDown.Store(true)
		time.Sleep(feedDelay + 2*announcementDelay)
		require.Equal(t, []string{"a"}, paris.listPaths(""))
		time.Sleep(time.Hour)
		london.setWriters("b")
		time.Sleep(announcementDelay)
		require.Equal(t, []string{"b"}, paris.listPaths(""))

		paris.sequencer.isDown.Store(false)
		time.Sleep(2 * announcementDelay)
		f.feed.takeTraffic()
		london.setWriters()
		time.Sleep(announcementDelay)
		for range 60 { // The older list from the feed does not return.
			require.Empty(t, paris.listPaths(""))
			time.Sleep(time.Second)
		}
		messageCount, _ := f.feed.takeTraffic()
		require.Zero(t, messageCount)
	})
}

func TestListsConvergeAfterLossAndReordering(t *testing.T) {
	for range 20 {
		runFixture(t, func(t *testing.T, f *fixture) {
			london, paris := f.startOffice("london", true), f.startOffice("paris", true)
			f.sequencers.setFaults(30, time.Second)
			var paths []string
			for range 100 {
				paths = slices.DeleteFunc(makePaths(4), func(string) bool { return f.feed.random.IntN(2) == 0 })
				london.setWriters(paths...)
				time.Sleep(time.Duration(f.feed.random.Int64N(int64(time.Second))))
			}
			f.sequencers.setFaults(0, 0)
			time.Sleep(heartbeatsPerLifetime*sequencerHeartbeatInterval + 2*time.Second)
			require.ElementsMatch(t, paths, paris.listPaths(""))
		})
	}
}

func TestRestartedOfficeIsListedOnce(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		london, paris := f.startOffice("london", true), f.startOffice("paris", true)
		london.setWriters("a")
		time.Sleep(time.Second)
		f.sequencers.setFaults(100, 0) // A killed process withdraws nothing.
		london.stop()
		synctest.Wait()
		f.sequencers.setFaults(0, 0)
		f.startOffice("london", true).setWriters("a")
		time.Sleep(time.Second)
		require.Equal(t, []string{"a"}, paris.listPaths(""))
	})
}

func TestHandlesAndLockFilesAreGroupedByDocument(t *testing.T) {
	earlier, later := time.Unix(1, 0), time.Unix(2, 0)
	documents := collectDocuments("london", []Editor{
		{Path: "d/Plan.dwg", User: "alice", OpenTime: later, IsWriter: true, DeniesWriters: true},
		{Path: "d/Plan.dwg", User: "alice", OpenTime: earlier, HasLockFile: true},
		{Path: "d/Plan.dwl", User: "alice", OpenTime: earlier, IsWriter: true},
		{Path: "d/.notes.txt.swp", User: "bob", OpenTime: later, IsWriter: true, DeniesWriters: true},
	})
	assert.Equal(t, editorSet{
		{foldedPath: "d/plan.dwg", user: "alice"}: {Path: "d/Plan.dwg", Site: "london", User: "alice", OpenTime: earlier, IsWriter: true, DeniesWriters: true, HasLockFile: true},
		{foldedPath: "d/notes.txt", user: "bob"}:  {Path: "d/notes.txt", Site: "london", User: "bob", OpenTime: later, HasLockFile: true},
	}, documents)
	for path, expected := range map[string]bool{"": true, "d": true, "d/plan.dwg": true, "d/plan": false, "e": false} {
		assert.Equal(t, expected, editorKey{foldedPath: "d/plan.dwg"}.isWithin(path), path)
	}
}

func TestLongListKeepsTheOldestEditors(t *testing.T) {
	editors := editorSet{}
	for index := range 2000 {
		editors.merge(Editor{Path: fmt.Sprintf("%04d", index) + strings.Repeat("a", 1020-editorOverheadBytes), OpenTime: time.Unix(int64(index), 0)})
	}
	announced := selectAnnounced(editors, editors)
	require.Len(t, announced, maxListBytes/1024)
	for _, editor := range announced {
		require.Less(t, editor.OpenTime.Unix(), int64(len(announced)))
	}
}

func TestDocumentsStayListedWhenTheSequencersFail(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		london, paris := f.startOffice("london", true), f.startOffice("paris", true)
		london.setWriters("plan.dwg")
		time.Sleep(5 * time.Minute)
		require.Len(t, paris.listPaths(""), 1)
		london.sequencer.isDown.Store(true)
		paris.sequencer.isDown.Store(true)
		for range 600 {
			time.Sleep(100 * time.Millisecond)
			require.Len(t, paris.listPaths(""), 1, "the open document is not listed")
		}
	})
}

func TestStoppedOfficeWithdrawsItsEditors(t *testing.T) {
	for _, hasSequencer := range []bool{true, false} {
		runFixture(t, func(t *testing.T, f *fixture) {
			london, paris := f.startOffice("london", hasSequencer), f.startOffice("paris", hasSequencer)
			london.setWriters("a")
			time.Sleep(time.Minute)
			london.stop()
			time.Sleep(announcementDelay)
			require.Empty(t, paris.listPaths(""))
		})
	}
}
