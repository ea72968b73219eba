package webhook

import (
	"context"

	"sitefs/internal/storage/objectstore"
)

// Claim chooses the one gateway that sends a message which a Notifier does not. It is not safe for concurrent use.
type Claim struct{ claim *claim }

// NewClaim returns this gateway's part in choosing the sender of the message with id.
func NewClaim(store objectstore.Store, id string) Claim { return Claim{newClaim(store, id)} }

// Acquire returns false and nil if this gateway must send the message now. It fails while another is sending it.
func (c Claim) Acquire(ctx context.Context) (isSent bool, err error) { return c.claim.acquire(ctx) }

// MarkSent tells the other gateways that the message has been sent.
func (c Claim) MarkSent(ctx context.Context) error { return c.claim.markSent(ctx) }
