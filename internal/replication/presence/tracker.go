package presence

import (
	"context"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
)

// Channel broadcasts messages to the other gateways. It may lose, repeat and reorder them.
type Channel interface {
	// Send may block until ctx ends.
	Send(ctx context.Context, message []byte) error
	// Receive passes each message to accept, which does not block, until ctx ends.
	Receive(ctx context.Context, accept func(message []byte)) error
	// IsConnected reports whether the channel delivers current messages now. It does not block.
	IsConnected() bool
}

// Config holds the dependencies of a Tracker.
type Config struct {
	Site string
	// ListLocal returns an Editor, without Site, for each of this site's writable handles and lock files.
	ListLocal func() []Editor
	// Sequencers has a channel for each sequencer. Feed costs store requests, so it is used only while a site reaches none.
	Sequencers []Channel
	Feed       Channel
}

// Tracker announces this site's editors and holds those of the other sites. It is safe for concurrent use, and only Run
// waits for the network.
type Tracker struct {
	config   Config
	senderID uint64
	// links has one element for each of config.Sequencers, and then that of config.Feed.
	links   []*link
	sampled *platform.Signal

	mu sync.Mutex
	// local is the list to announce. Its set is never modified.
	local editorList
	peers map[uint64]*peer
	// feedUsers has, for each site that needs the feed, when that expires.
	feedUsers map[string]time.Time
	// sequencerTime is when a sequencer was last connected, or else when the Tracker was made.
	sequencerTime time.Time
}

// editorList is a site's editors at one time.
type editorList struct {
	generation uint64
	editors    editorSet
}

// NewTracker returns a Tracker that uses the channels only during Run.
func NewTracker(config Config) *Tracker {
	t := &Tracker{
		config: config, senderID: platform.NewID(platform.System{}), sampled: platform.NewSignal(platform.System{}),
		local: editorList{generation: 1}, peers: map[uint64]*peer{}, feedUsers: map[string]time.Time{}, sequencerTime: time.Now(),
	}
	for _, channel := range config.Sequencers {
		t.links = append(t.links, &link{Channel: channel, heartbeatInterval: sequencerHeartbeatInterval})
	}
	t.links = append(t.links, &link{Channel: config.Feed, heartbeatInterval: feedHeartbeatInterval, isFeed: true})
	return t
}

// Run samples, announces and listens until ctx ends.
func (t *Tracker) Run(ctx context.Context) error {
	// A channel can send only during its Receive, so that ends after the withdrawal.
	receiveCtx, stopReceiving := context.WithCancel(context.WithoutCancel(ctx))
	defer stopReceiving()
	senders := []func(context.Context) error{t.sampleEditors}
	tasks := []func(context.Context) error{func(ctx context.Context) error {
		defer stopReceiving()
		defer t.withdrawEditors(receiveCtx)
		return platform.RunTasks(ctx, platform.System{}, senders...)
	}}
	for _, l := range t.links {
		senders = append(senders, func(ctx context.Context) error { return t.sendAnnouncements(ctx, l) })
		tasks = append(tasks, func(context.Context) error {
			return l.Receive(receiveCtx, func(message []byte) { t.acceptMessage(l, message) })
		})
	}
	return platform.RunTasks(ctx, platform.System{}, tasks...)
}

// ListEditors returns the editors of all sites at or beneath path, ordered by path. The empty path is the volume root.
func (t *Tracker) ListEditors(path string) []Editor {
	editors, foldedPath := t.ListRemoteEditors(path), namespace.FoldName(path)
	for key, editor := range collectDocuments(t.config.Site, t.config.ListLocal()) {
		if key.isWithin(foldedPath) {
			editors = append(editors, editor)
		}
	}
	sortEditors(editors)
	return editors
}

// ListRemoteEditors is ListEditors without this site's.
func (t *Tracker) ListRemoteEditors(path string) []Editor {
	if !slices.ContainsFunc(t.links, (*link).IsConnected) {
		return nil
	}
	return t.listEditorsOn(t.links, path) // A list outlasts its link until another link has repeated it.
}

func (t *Tracker) listEditorsOn(links []*link, path string) (editors []Editor) {
	foldedPath := namespace.FoldName(path)
	t.mu.Lock()
	for _, p := range t.peers {
		for key, editor := range p.getEditors(links) {
			if key.isWithin(foldedPath) {
				editors = append(editors, editor)
			}
		}
	}
	t.mu.Unlock()
	sortEditors(editors)
	// A site's previous process is still listed for some seconds after a restart or a takeover.
	return slices.CompactFunc(editors, func(a, b Editor) bool { return a.Site == b.Site && a.getKey() == b.getKey() })
}

// HasSharingConflict reports whether a handle at another site conflicts with an open of the file at path for reading and
// writing. sharesWrites says that the share mode of that open admits other writers.
func (t *Tracker) HasSharingConflict(path string, sharesWrites bool) bool {
	connectedLinks := slices.DeleteFunc(slices.Clone(t.links), func(l *link) bool { return !l.IsConnected() })
	return slices.ContainsFunc(t.listEditorsOn(connectedLinks, path), func(editor Editor) bool {
		return editor.DeniesWriters || editor.IsWriter && !sharesWrites
	})
}
