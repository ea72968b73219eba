package feed

import (
	"context"
	"math"

	"sitefs/internal/storage/record"
)

// Recovery keeps across restarts the work that a Client has to do after it has missed a part of the feed.
type Recovery interface {
	// SavePackCheckStart and SaveRepublishRequest are durable when they return. An error stops the Client.
	SavePackCheckStart(ctx context.Context, start PackCheckStart) error
	SaveRepublishRequest(ctx context.Context, isRequested bool) error
	// GetDrainedSequence returns a position such that every change that was accepted before it is stored.
	GetDrainedSequence() uint64
	// CompleteRepublish is called once the displaced changes are applied, with the makes of this site among them.
	CompleteRepublish(ctx context.Context, makes []*record.DirectoryOperation) error
}

// ResumeRecovery passes what Recovery has saved to a Client that is not running yet.
func (c *Client) ResumeRecovery(start PackCheckStart, isRepublishRequested bool) {
	if start.Time != 0 {
		c.packCheckStart.Store(&start)
	}
	if isRepublishRequested {
		c.republishRequestCount.Add(1)
	}
}

// volatileRecovery is the Recovery of a Client without local state.
type volatileRecovery struct{}

func (volatileRecovery) SavePackCheckStart(context.Context, PackCheckStart) error { return nil }
func (volatileRecovery) SaveRepublishRequest(context.Context, bool) error         { return nil }
func (volatileRecovery) GetDrainedSequence() uint64                               { return math.MaxUint64 }
func (volatileRecovery) CompleteRepublish(context.Context, []*record.DirectoryOperation) error {
	return nil
}
