package feed

import (
	"context"
	"errors"
	"slices"
)

// A gateway learns that a pack is stored one round trip after the relay does. So it sends an early commit right
// behind its last pack, and the sequencer asks the relay. The ordinary commit follows in any case, and shares
// the early one's puts if those were made. There is no early commit while packs are checked, since a relay
// may have stored them in a bucket that was replaced afterwards.

func hasPendingPacks(put EntryPut) bool { return len(put.PendingPackIDs) > 0 }

// commitEarly returns nil once the packs of all puts of pending are stored.
func (c *Client) commitEarly(ctx context.Context, pending *chain) error {
	if !slices.ContainsFunc(pending.puts, hasPendingPacks) {
		return nil
	}
	if err := c.waitToStartPut(ctx, pending.headers...); err != nil {
		return err
	}
	if s := c.getActiveSession(); s != nil && !c.tuning.DisableEarlyCommit && !c.mustCheckPacks() && !pending.isDone() && c.canDelegate(pending.getRemaining()) {
		commit := c.newCommit(pending)
		for index, put := range pending.getRemaining() {
			commit.Puts[index].PendingPackIds = put.PendingPackIDs
		}
		c.runtime.Go(func() { _ = s.streams[objectStream].send(ctx, commit) }) // The ordinary commit meets the same error.
	}
	for _, put := range pending.puts {
		if !hasPendingPacks(put) {
			continue
		}
		if err := put.WaitForPacks(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitForPacks returns nil once the relay of origin has confirmed that the packs are stored.
func (s *Sequencer) waitForPacks(ctx context.Context, origin *peer, packIDs [][]byte) error {
	for _, packID := range packIDs {
		s.mu.Lock()
		route := origin.route
		s.mu.Unlock()
		if s.relays == nil {
			return errors.New("no relay can confirm a pack")
		}
		if err := s.relays.WaitForPack(ctx, packID, route); err != nil {
			return err
		}
	}
	return nil
}
