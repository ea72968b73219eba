package pair

import (
	"cmp"
	"slices"

	"sitefs/internal/replication/pair/pairpb"
)

// maxTimelineCount bounds a history. A copy whose timeline has dropped out is drained, not discarded.
const maxTimelineCount = 32

// history lists the timelines of a journal, oldest first.
type history []*pairpb.Timeline

// getLast returns nil for an empty history.
func (h history) getLast() *pairpb.Timeline {
	if len(h) == 0 {
		return nil
	}
	return h[len(h)-1]
}

func (h history) findTimeline(timeline *pairpb.Timeline) int {
	return slices.IndexFunc(h, func(other *pairpb.Timeline) bool { return other.Id == timeline.GetId() })
}

func getTimeline(c *pairpb.Copy) *pairpb.Timeline { return history(c.GetHistory()).getLast() }

// extendHistory returns the history of c once member has opened it for writing.
func extendHistory(c *pairpb.Copy, id uint64, member string, epoch uint64) history {
	next := &pairpb.Timeline{Id: id, Member: member, Epoch: epoch, FirstRecordId: c.NextRecordId}
	if c.IsContinuous {
		next.ParentSessionNumber = c.SessionNumber
	}
	return append(slices.Clone(c.History[max(0, len(c.History)+1-maxTimelineCount):]), next)
}

// containsCopy reports whether a journal with history h, whose last timeline is still being written,
// descends from every record of c that may have been acknowledged.
func (h history) containsCopy(c *pairpb.Copy) bool {
	if len(c.History) == 0 {
		return true
	}
	index := h.findTimeline(getTimeline(c))
	if index < 0 {
		return false
	}
	if index == len(h)-1 {
		return true
	}
	fork := h[index+1]
	isPrefix := c.NextRecordId <= fork.FirstRecordId
	// The further records of c then waited for a standby that never confirmed them.
	hasOnlyUnacknowledgedTail := fork.ParentSessionNumber != 0 && fork.ParentSessionNumber == c.SessionNumber && !c.HasServedAlone
	return isPrefix || hasOnlyUnacknowledgedTail
}

// findFork returns the timeline of h that follows the last one that c shares with it, or nil.
func (h history) findFork(c *pairpb.Copy) *pairpb.Timeline {
	for index := len(h) - 1; index > 0 && history(c.History).findTimeline(h[index]) < 0; index-- {
		if history(c.History).findTimeline(h[index-1]) >= 0 {
			return h[index]
		}
	}
	return nil
}

// mayReplaceCopy reports whether overwriting c by a journal with history h loses no acknowledged save.
func (h history) mayReplaceCopy(c *pairpb.Copy) bool { return c.IsDrained || h.containsCopy(c) }

func isMergingPrimary(member *pairpb.Announcement) bool {
	return Role(member.GetRole()) == RolePrimary && member.AcceptsMerge
}

// mayDiscardCopy reports whether a primary with history h, or the bucket, has all the state of member.
func (h history) mayDiscardCopy(member *pairpb.Announcement) bool {
	return h.mayReplaceCopy(member.Copy) && !member.Copy.HasUnmergedState && !member.HasUnmergedFiles
}

// findLastServedSession returns a session whose two members had every feed batch that c's clients have seen, or nil.
func findLastServedSession(c *pairpb.Copy) *pairpb.Session {
	if c.LastServedSession != nil || c.HasServedAlone || c.SessionNumber == 0 {
		return c.LastServedSession
	}
	return &pairpb.Session{TimelineId: getTimeline(c).GetId(), Number: c.SessionNumber}
}

// hasIndexOf reports whether the index beside c has every feed batch that clients saw in session, which may be nil.
func hasIndexOf(c *pairpb.Copy, session *pairpb.Session) bool {
	return session != nil && !c.IsIndexBehind && getTimeline(c).GetId() == session.TimelineId && c.SessionNumber >= session.Number
}

// isSuperset is containsCopy for a copy that nobody writes.
func isSuperset(c, other *pairpb.Copy) bool { return extendHistory(c, 0, "", 0).containsCopy(other) }

// supersedes reports whether a primary with history h has replaced the one with history other. Of two
// primaries, exactly one supersedes the other.
func (h history) supersedes(other history) bool {
	last, otherLast := h.getLast(), other.getLast()
	if last == nil || other.findTimeline(last) >= 0 {
		return false
	}
	return cmp.Or(cmp.Compare(last.Epoch, otherLast.GetEpoch()), cmp.Compare(otherLast.GetMember(), last.Member)) > 0
}

// isRecordAhead reports whether record names a timeline or a session that c has not been part of.
func isRecordAhead(record *pairpb.Record, c *pairpb.Copy) bool {
	index := history(c.History).findTimeline(history(record.History).getLast())
	isSameTimeline := index == len(c.History)-1
	return index < 0 || isSameTimeline && record.SessionNumber > c.SessionNumber
}

// outranks decides which of two members serves if neither does. Exactly one outranks the other.
func outranks(member, peer *pairpb.Announcement) bool {
	own, other := member.Copy, peer.Copy
	return cmp.Or(
		compareBooleans(isSuperset(own, other), isSuperset(other, own)),
		cmp.Compare(getTimeline(own).GetEpoch(), getTimeline(other).GetEpoch()),
		compareBooleans(own.Standing == standingSole, other.Standing == standingSole),
		compareBooleans(!own.IsDrained, !other.IsDrained),
		compareBooleans(!own.IsIndexBehind, !other.IsIndexBehind),
		compareBooleans(own.IsContinuous, other.IsContinuous),                                                         // The primary has just failed or handed over.
		compareBooleans(getTimeline(own).GetMember() == member.Member, getTimeline(other).GetMember() == peer.Member), // Its cache is newer.
		cmp.Compare(peer.Member, member.Member),
	) > 0
}

func compareBooleans(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	}
	return -1
}
