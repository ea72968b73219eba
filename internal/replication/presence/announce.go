package presence

import (
	"context"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/replication/presence/presencepb"
)

const (
	// sampleInterval is also the least time for which a document must be open. The handles of most saves are not announced.
	sampleInterval = 200 * time.Millisecond
	// A site that has editors repeats its generation at these intervals. Its list expires after heartbeatsPerLifetime of them.
	sequencerHeartbeatInterval, feedHeartbeatInterval = 2 * time.Second, 10 * time.Second
	heartbeatsPerLifetime                             = 3
	// feedRequestInterval is how often a site without editors repeats that it needs the feed.
	feedRequestInterval = time.Minute
	// feedDelay is how long all sequencers must be disconnected before a site uses the feed.
	feedDelay = 3 * time.Second
	// withdrawalTimeout bounds the last announcement of a gateway that stops.
	withdrawalTimeout = time.Second
	// maxListBytes bounds a site's encoded list. The documents that were opened last are left out.
	maxListBytes = 1 << 20
	// editorOverheadBytes is at least the encoded size of an Editor without its strings.
	editorOverheadBytes = 32
)

// link is a Channel with the state of this site's announcements on it.
type link struct {
	Channel
	heartbeatInterval time.Duration
	isFeed            bool

	// Tracker.mu guards the other fields.
	sent     editorList
	sendTime time.Time
	// isListRequested is set if another gateway has asked for the whole list.
	isListRequested bool
	// missingSenderIDs are the gateways whose changes did not apply to the list that this one has.
	missingSenderIDs []uint64
}

func (t *Tracker) sampleEditors(ctx context.Context) error {
	var previous editorSet
	for platform.Sleep(ctx, platform.System{}, sampleInterval) == nil {
		current := collectDocuments(t.config.Site, t.config.ListLocal())
		announced := selectAnnounced(previous, current)
		previous = current
		hasSequencer := slices.ContainsFunc(t.config.Sequencers, Channel.IsConnected)
		t.mu.Lock()
		if !maps.Equal(announced, t.local.editors) {
			t.local = editorList{t.local.generation + 1, announced}
		}
		if hasSequencer {
			t.sequencerTime = time.Now()
		} else if time.Since(t.sequencerTime) < feedDelay {
			t.extendSequencerLists()
		}
		t.removeExpired()
		t.mu.Unlock()
		t.sampled.Broadcast()
	}
	return nil
}

// selectAnnounced returns the editors of current that the sample before it had too, within maxListBytes.
func selectAnnounced(previous, current editorSet) editorSet {
	announced, sizeBytes := editorSet{}, 0
	getSize := func(e Editor) int { return len(e.Path) + len(e.User) + len(e.Address) + editorOverheadBytes }
	for key, editor := range current {
		if _, wasOpen := previous[key]; wasOpen {
			announced[key] = editor
			sizeBytes += getSize(editor)
		}
	}
	if sizeBytes <= maxListBytes {
		return announced
	}
	newestFirst := slices.SortedFunc(maps.Keys(announced), func(a, b editorKey) int { return current[b].OpenTime.Compare(current[a].OpenTime) })
	for ; sizeBytes > maxListBytes; newestFirst = newestFirst[1:] {
		sizeBytes -= getSize(current[newestFirst[0]])
		delete(announced, newestFirst[0])
	}
	return announced
}

// sendAnnouncements has one message in flight, so a slow channel gets fewer and larger ones.
func (t *Tracker) sendAnnouncements(ctx context.Context, l *link) error {
	var announcement *presencepb.Announcement
	wasActive := false
	isDue := func() bool {
		isConnected := l.IsConnected()
		t.mu.Lock()
		defer t.mu.Unlock()
		needsFeed := len(t.config.Sequencers) == 0 || time.Since(t.sequencerTime) >= feedDelay
		isActive := isConnected && (!l.isFeed || needsFeed || len(t.feedUsers) > 0)
		if announcement = nil; isActive {
			announcement = t.buildAnnouncement(l, needsFeed && l.isFeed, !wasActive)
		}
		wasActive = isActive
		return announcement != nil
	}
	for t.sampled.WaitUntil(ctx, isDue) == nil && ctx.Err() == nil {
		message, err := proto.Marshal(announcement)
		if err != nil {
			return err
		}
		_ = l.Send(ctx, message) // A receiver that misses it asks for the whole list.
	}
	return nil
}

// withdrawEditors follows the last sendAnnouncements. It announces an empty list on the connected links, if any has had editors.
func (t *Tracker) withdrawEditors(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, withdrawalTimeout)
	defer cancel()
	t.mu.Lock()
	hasAnnounced := slices.ContainsFunc(t.links, func(l *link) bool { return len(l.sent.editors) > 0 })
	message, err := proto.Marshal(&presencepb.Announcement{Site: t.config.Site, SenderId: t.senderID, Generation: t.local.generation + 1})
	links := slices.DeleteFunc(slices.Clone(t.links), func(l *link) bool { return l.sendTime.IsZero() })
	t.mu.Unlock()
	for _, l := range links {
		if hasAnnounced && err == nil && l.IsConnected() {
			_ = l.Send(ctx, message) // A list that is not withdrawn expires.
		}
	}
}

// buildAnnouncement returns the message to send on l now, or nil. The caller holds mu.
func (t *Tracker) buildAnnouncement(l *link, needsFeed, isResumed bool) *presencepb.Announcement {
	hasEditors, idleDuration := len(t.local.editors) > 0, time.Since(l.sendTime)
	hasNews := l.sent.generation != t.local.generation || l.isListRequested && hasEditors || len(l.missingSenderIDs) > 0
	isHeartbeatDue := hasEditors && idleDuration >= l.heartbeatInterval || needsFeed && idleDuration >= feedRequestInterval
	if !hasNews && !isHeartbeatDue && !isResumed {
		return nil
	}
	announcement := &presencepb.Announcement{
		Site: t.config.Site, SenderId: t.senderID, Generation: t.local.generation,
		RequestsAll: l.sendTime.IsZero(), RequestedSenderIds: l.missingSenderIDs, NeedsFeed: needsFeed,
	}
	var base editorList
	if len(l.sent.editors) > 0 && hasEditors && !l.isListRequested { // Receivers forget a site without editors.
		base = l.sent
	}
	announcement.BaseGeneration = base.generation
	for key, editor := range t.local.editors {
		if base.editors[key] != editor {
			announcement.Added = append(announcement.Added, encodeEditor(editor))
		}
	}
	for key, editor := range base.editors {
		if _, isOpen := t.local.editors[key]; !isOpen {
			announcement.Removed = append(announcement.Removed, encodeEditor(editor))
		}
	}
	l.sent, l.sendTime, l.isListRequested, l.missingSenderIDs = t.local, time.Now(), false, nil
	return announcement
}
