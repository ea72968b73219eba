package feed

import (
	"context"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

// minSharedPutBytes is the object size from which a read costs much less than a repeated put.
const minSharedPutBytes = 64 << 10

// directPutID identifies one entry object.
type directPutID struct {
	key   string
	nonce uint64
}

// putOnce is putEntry, except that it waits for a large put of the same object that is in flight, and reads its
// result. Several chains can start with one put, and would otherwise each send it across the link.
func (c *Client) putOnce(ctx context.Context, put EntryPut, header *record.EntryHeader) (*record.Entry, error) {
	if len(put.Object) < minSharedPutBytes {
		return c.putEntry(ctx, put, header)
	}
	for id := (directPutID{put.Key, header.Nonce}); ; {
		ended, isOwner := c.claimDirectPut(id)
		if isOwner {
			defer func() {
				c.mu.Lock()
				delete(c.directPuts, id)
				c.mu.Unlock()
				ended.Set()
			}()
			return c.putEntry(ctx, put, header)
		}
		if err := ended.Wait(ctx); err != nil {
			return nil, err
		}
		if head, _ := c.readSupersedingHead(ctx, put.Intent); head != nil {
			return head, nil
		}
	}
}

func (c *Client) claimDirectPut(id directPutID) (ended platform.Event, isOwner bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if ended = c.directPuts[id]; ended != nil {
		return ended, false
	}
	c.directPuts[id] = c.runtime.NewEvent()
	return c.directPuts[id], true
}
