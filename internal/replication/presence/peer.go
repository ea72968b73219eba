package presence

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/replication/presence/presencepb"
)

// peer has the list that another gateway has announced on each link.
type peer struct{ lists map[*link]*receivedList }

type receivedList struct {
	editorList
	expiryTime time.Time
}

// getEditors returns the latest of the lists, or nil if the gateway is silent on all of links.
func (p *peer) getEditors(links []*link) editorSet {
	if !p.isHeardOn(links) {
		return nil
	}
	var latest editorList
	for _, list := range p.lists {
		if list.generation > latest.generation {
			latest = list.editorList
		}
	}
	return latest.editors
}

func (p *peer) isHeardOn(links []*link) bool {
	return slices.ContainsFunc(links, func(l *link) bool { return p.lists[l] != nil && time.Now().Before(p.lists[l].expiryTime) })
}

// extendSequencerLists keeps the current lists while the sites change to the feed. It needs mu.
func (t *Tracker) extendSequencerLists() {
	for _, p := range t.peers {
		for l, list := range p.lists {
			if !l.isFeed && time.Now().Before(list.expiryTime) {
				list.expiryTime = t.sequencerTime.Add(feedDelay + feedHeartbeatInterval)
			}
		}
	}
}

// removeExpired needs mu.
func (t *Tracker) removeExpired() {
	maps.DeleteFunc(t.peers, func(_ uint64, p *peer) bool { return !p.isHeardOn(t.links) })
	maps.DeleteFunc(t.feedUsers, func(_ string, expiryTime time.Time) bool { return time.Now().After(expiryTime) })
}

// acceptMessage ignores a message that it cannot decode, like one that was lost.
func (t *Tracker) acceptMessage(l *link, message []byte) {
	announcement := &presencepb.Announcement{}
	if proto.Unmarshal(message, announcement) != nil || announcement.Site == t.config.Site {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if announcement.RequestsAll || slices.Contains(announcement.RequestedSenderIds, t.senderID) {
		l.isListRequested = true
	}
	if announcement.NeedsFeed {
		t.feedUsers[announcement.Site] = time.Now().Add(heartbeatsPerLifetime * feedRequestInterval)
	} else {
		delete(t.feedUsers, announcement.Site)
	}
	p := t.peers[announcement.SenderId]
	if p == nil {
		p = &peer{lists: map[*link]*receivedList{}}
		t.peers[announcement.SenderId] = p
	}
	if p.lists[l] == nil {
		p.lists[l] = &receivedList{}
	}
	switch list := p.lists[l]; {
	case announcement.Generation < list.generation: // A later message has overtaken it.
	case announcement.BaseGeneration == 0 || announcement.BaseGeneration == list.generation:
		list.applyAnnouncement(announcement)
		list.expiryTime = time.Now().Add(heartbeatsPerLifetime * l.heartbeatInterval)
	case announcement.Generation > list.generation && !slices.Contains(l.missingSenderIDs, announcement.SenderId):
		l.missingSenderIDs = append(l.missingSenderIDs, announcement.SenderId)
	}
}

func (l *editorList) applyAnnouncement(announcement *presencepb.Announcement) {
	if l.generation = announcement.Generation; announcement.BaseGeneration == 0 {
		l.editors = editorSet{}
	}
	for _, removed := range announcement.Removed {
		delete(l.editors, decodeEditor(announcement.Site, removed).getKey())
	}
	for _, added := range announcement.Added {
		editor := decodeEditor(announcement.Site, added)
		l.editors[editor.getKey()] = editor
	}
}
