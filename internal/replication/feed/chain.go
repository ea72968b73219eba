package feed

import (
	"bytes"
	"errors"
	"fmt"
)

// maxAppendsInFlight bounds a sequencer's pipeline, and so the distance from a batch to its anchor.
const maxAppendsInFlight = 4

// ErrBrokenChain means that a batch does not continue the batches before it.
var ErrBrokenChain = errors.New("feed hash chain is broken")

// Cursor is a position in the feed. The zero value is the start.
type Cursor struct {
	Position uint64 // The sequence of the last batch.
	Hash     []byte // The SHA-256 of that batch's object.
}

// verifiedChain is the end of a run of batches whose hashes have been checked.
type verifiedChain struct {
	Cursor
	earlier [maxAppendsInFlight]Cursor // Indexed by position modulo its length.
}

// getAnchor returns the last batch that the writer of b knew to be in the feed.
func (b *storedBatch) getAnchor() (anchor Cursor, isPipelined bool) {
	distance := uint64(b.AnchorDistance)
	return Cursor{Position: b.Sequence - distance, Hash: b.AnchorHash}, distance > 1 && distance <= b.Sequence
}

// check returns ErrBrokenChain unless batch continues the chain. A pipelined batch was put before
// its predecessor was known to have won, so it may follow another writer's batch. It is valid all
// the same, because the apply function tolerates any repetition or omission of submissions, and its
// anchor is checked instead, unless that predates this chain.
func (c *verifiedChain) check(batch *storedBatch) error {
	isLinked := bytes.Equal(batch.PreviousHash, c.Hash)
	if anchor, isPipelined := batch.getAnchor(); isPipelined && !isLinked {
		known := c.earlier[anchor.Position%maxAppendsInFlight]
		isLinked = known.Position != anchor.Position || bytes.Equal(known.Hash, anchor.Hash)
	}
	if isLinked && batch.Sequence == c.Position+1 {
		return nil
	}
	return fmt.Errorf("%w: batch %d has previous hash %x, but batch %d has hash %x; the bucket was restored or replaced",
		ErrBrokenChain, batch.Sequence, batch.PreviousHash, c.Position, c.Hash)
}

// extend adds a batch that check has accepted.
func (c *verifiedChain) extend(batch *storedBatch) {
	c.earlier[c.Position%maxAppendsInFlight], c.Cursor = c.Cursor, batch.getCursor()
}
