package webhook

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"sitefs/internal/storage/objectstore"
)

const (
	claimPrefix        = "alerts/"
	claimFormatVersion = 1
	// claimTimeout is how long a claim may stay unchanged, on the observer's clock, before it is taken over.
	claimTimeout = 2 * time.Minute
)

var errClaimed = errors.New("another gateway is sending the event")

// claimObject is the JSON object alerts/<event ID>. Its holder rewrites it before each attempt.
type claimObject struct {
	FormatVersion int    `json:"format_version"`
	Holder        string `json:"holder"`
	Attempt       int    `json:"attempt"`
	IsSent        bool   `json:"is_sent"`
}

// claim is one gateway's part in choosing the sender of an event.
type claim struct {
	store objectstore.Store
	key   string
	own   claimObject
	// observedETag is another holder's claim, first seen at observedTime.
	observedETag string
	observedTime time.Time
}

func newClaim(store objectstore.Store, eventID string) *claim {
	return &claim{store: store, key: claimPrefix + eventID, own: claimObject{FormatVersion: claimFormatVersion, Holder: rand.Text()}}
}

// acquire returns false and nil if this gateway must post the event now.
func (c *claim) acquire(ctx context.Context) (isSent bool, err error) {
	object, err := c.store.Get(ctx, c.key, objectstore.GetOptions{})
	if err != nil && !errors.Is(err, objectstore.ErrNotFound) {
		return false, fmt.Errorf("read %s: %w", c.key, err)
	}
	if err == nil {
		var stored claimObject
		if err := json.Unmarshal(object.Body, &stored); err != nil || stored.FormatVersion != claimFormatVersion {
			return false, fmt.Errorf("%s has format version %d, expected %d", c.key, stored.FormatVersion, claimFormatVersion)
		}
		if object.ETag != c.observedETag {
			c.observedETag, c.observedTime = object.ETag, time.Now()
		}
		if stored.IsSent {
			return true, nil
		}
		if stored.Holder != c.own.Holder && time.Since(c.observedTime) < claimTimeout {
			return false, errClaimed
		}
	}
	c.own.Attempt++
	return false, c.write(ctx, objectstore.ExpectETag(object.ETag))
}

func (c *claim) markSent(ctx context.Context) error {
	c.own.IsSent = true
	return c.write(ctx, objectstore.Condition{})
}

func (c *claim) write(ctx context.Context, condition objectstore.Condition) error {
	body, _ := json.Marshal(c.own)
	_, err := c.store.Put(ctx, c.key, body, condition)
	if errors.Is(err, objectstore.ErrPreconditionFailed) {
		return errClaimed
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", c.key, err)
	}
	return nil
}
