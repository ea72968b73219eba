package simulation

import (
	"context"
	"slices"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// versionOrder is the order in which the sites and the store have shown the contents of one fixed name.
type versionOrder struct {
	// successors holds the contents that some site, or the store, showed after each content.
	successors map[*content][]*content
	// heads holds the contents that have been the head in the store, oldest first.
	heads []*content
	// collected holds the heads whose stored version a collector has deleted.
	collected []*content
}

func (m *model) getOrder(name string) *versionOrder {
	if m.orders[name] == nil {
		m.orders[name] = &versionOrder{successors: map[*content][]*content{}}
	}
	return m.orders[name]
}

// checkOrder records that name showed later after each of earlier, and checks that one order still
// explains everything that was shown.
func (m *machine) checkOrder(name string, earlier []*content, later *content) {
	order := m.model.getOrder(name)
	following := listReachable(later, func(shown *content) []*content { return order.successors[shown] })[1:]
	for _, previous := range earlier {
		if slices.Contains(following, previous) {
			m.fail("P3: %s has %v before %v at %q, the opposite of the order shown so far", m.name, previous, later, name)
		}
		if !previous.wasReplayed && !slices.Contains(order.successors[previous], later) {
			order.successors[previous] = append(order.successors[previous], later)
		}
	}
}

// checkHeadOrder treats the store as a site that shows every head. previous is nil for a tombstone.
func (m *machine) checkHeadOrder(name string, previous, head *content) {
	order := m.model.getOrder(name)
	// A disk older than the retention period cannot know that its pending save was stored.
	// If the file has been deleted since, that save creates it again.
	if (previous == nil || previous.wasReplayed) && head.mayBeReplayed && slices.Contains(order.collected, head) {
		delete(order.successors, head)
		head.wasReplayed = true
	}
	if previous == nil && slices.Contains(order.heads, head) && !head.wasReplayed && m.model.gapCounts[name] == 0 {
		m.fail("P3: %v returned to %q after its removal was stored", head, name)
	}
	m.checkOrder(name, order.heads, head)
	order.heads = append(order.heads, head)
}

// observeCollectedVersion runs before a collector deletes a version of an entry object.
func (s *simulation) observeCollectedVersion(key, versionID string) {
	object, _ := s.bucket.Get(context.Background(), key, objectstore.GetOptions{VersionID: versionID})
	if header, _, err := record.DecodeEntryHeader(object.Body); err == nil {
		order := s.model.getOrder(header.Path)
		order.collected = append(order.collected, s.model.getVersionContent(header.Head))
	}
}

// forgetUnstoredOrder runs when g returns with an old disk. Only the lost disk recorded that a save
// which never was the head had given way to another, so the old one may store it as a new save.
func (m *model) forgetUnstoredOrder(g *gatewayMachine) {
	for _, saved := range m.contents[1:g.backup.contentCount] {
		saved.mayBeReplayed = saved.mayBeReplayed || saved.origin == g
	}
	for _, order := range m.orders {
		for saved := range order.successors {
			if saved.origin == g && saved.mayBeReplayed && !slices.Contains(order.heads, saved) {
				delete(order.successors, saved)
			}
		}
	}
}
