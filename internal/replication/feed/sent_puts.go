package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/replication/feed/feedpb"
)

// A chain starts with puts that are in flight already. If the same session has carried those, the commit only names
// them, and the sequencer waits for their results. If the commit that carried them ends undecided, they are sent again.

// sentCommit is a commit that a gateway has handed to a sequencer. Its fields are guarded by Client.mu.
type sentCommit struct {
	isBackground bool
	// hasEnded is set once nothing waits for it, and isNamed if another commit has named one of its puts.
	hasEnded, isNamed bool
}

func (p *chain) getPutID(index int) putID { return putID{p.puts[index].Key, p.headers[index].Nonce} }

// isSent reports whether the active session has carried the put of pending at index.
func (c *Client) isSent(pending *chain, index int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.active != nil && c.active.sentPuts[pending.getPutID(index)] != nil
}

// omitSentPuts replaces the first puts of commit, the message for pending, by their nonces as far as s has carried them.
// hasLostCarrier, which requires c.mu, reports that one of those will not be decided. The caller calls end after the commit.
func (c *Client) omitSentPuts(s *session, pending *chain, commit *feedpb.Commit) (hasLostCarrier func() bool, end func()) {
	own, first := &sentCommit{isBackground: commit.IsBackground}, pending.decidedCount
	var carriers []*sentCommit
	var ownIDs []putID
	c.mu.Lock()
	defer c.mu.Unlock()
	for index, put := range commit.Puts {
		id := pending.getPutID(first + index)
		carrier := s.sentPuts[id]
		// A new save must not wait at the priority of a backlog.
		isInFlight := carrier != nil && (own.isBackground || !carrier.isBackground)
		mayName := s.acceptsReferences && !pending.isSentWhole && id.nonce != 0 && index == len(carriers)
		if isInFlight && mayName {
			commit.Puts[index], carriers = &feedpb.Put{Intent: put.Intent, RepeatedNonce: id.nonce}, append(carriers, carrier)
			carrier.isNamed, pending.hasNamedPuts = true, true
		} else if !isInFlight {
			s.sentPuts[id], ownIDs = own, append(ownIDs, id)
		}
	}
	hasLostCarrier = func() bool {
		undecided := carriers[min(pending.decidedCount-first, len(carriers)):]
		return slices.ContainsFunc(undecided, func(carrier *sentCommit) bool { return carrier.hasEnded })
	}
	return hasLostCarrier, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		for _, id := range ownIDs {
			if s.sentPuts[id] == own {
				delete(s.sentPuts, id)
			}
		}
		if own.hasEnded = true; own.isNamed && pending.decidedCount < len(pending.puts) {
			c.progress.Broadcast()
		}
	}
}

// sendWhole makes later commits send whole objects, and reports whether that changes any.
func (p *chain) sendWhole() (hasChanged bool) {
	hasChanged = p.hasNamedPuts || slices.ContainsFunc(p.deltas, func(encoded putDelta) bool { return encoded.data != nil })
	clear(p.deltas)
	p.isSentWhole, p.hasNamedPuts = true, false
	return hasChanged
}

// takeRepeatedPuts removes the first puts of commit that only name those of another.
func takeRepeatedPuts(commit *feedpb.Commit) (ids []putID) {
	for ; len(commit.Puts) > 0 && commit.Puts[0].RepeatedNonce != 0; commit.Puts = commit.Puts[1:] {
		ids = append(ids, putID{getIntentKey(commit.Puts[0].Intent).ObjectKey(), commit.Puts[0].RepeatedNonce})
	}
	return ids
}

// waitForPuts reports whether all of ids have won. Other commits of origin make them, and may arrive later.
func (s *Sequencer) waitForPuts(ctx context.Context, origin *peer, ids []putID) (haveWon bool, err error) {
	for _, id := range ids {
		var shared *sharedPut
		err := origin.putClaimed.WaitUntil(ctx, withLock(&s.mu, func() (isKnown bool) {
			shared, isKnown = s.puts.get(id)
			return isKnown
		}))
		if err == nil {
			err = shared.done.Wait(ctx)
		}
		if err != nil {
			return false, err
		}
		if shared.hasFailed() {
			return false, errors.Join(fmt.Errorf("the put of %s in another commit has failed", id.key), shared.err)
		}
		if !shared.hasWon {
			return false, nil
		}
	}
	return true, nil
}
