package feed

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sitefs/internal/namespace"
	"sitefs/internal/objectstore"
	"sitefs/internal/platform"
	"sitefs/internal/record"
)

const (
	resolveConcurrency = 64
	// maxResolvedPerPass bounds the outcomes that one pass holds, and lets it see others' results.
	maxResolvedPerPass = 512
)

// intentID is a comparable form of an intent.
type intentID struct {
	directoryID, baseGeneration uint64
	name, expectedETag          string
}

func getIntentID(intent *record.Intent) intentID {
	return intentID{intent.GetDirectoryId(), intent.GetBaseGeneration(), intent.GetName(), intent.GetExpectedEtag()}
}

// watchedIntent is an open intent, with the local times at which to read and to fence its entry.
type watchedIntent struct {
	*record.Intent
	readTime, fenceTime time.Time
}

// resolveIntents reveals the puts of gateways that died before publishing their outcomes, and
// fences the intents that no put follows. Random delays keep gateways from all doing it at once.
func (c *Client) resolveIntents(ctx context.Context) error {
	if err := c.WaitCaughtUp(ctx); err != nil {
		return err
	}
	var watched map[intentID]*watchedIntent
	for {
		position := c.config.State.Position()
		intents, err := c.config.Index.ListOpenIntents()
		if err != nil {
			return fmt.Errorf("list open intents: %w", err)
		}
		var due []*watchedIntent
		watched, due = c.selectDueIntents(intents, watched)
		if err := c.resolveDueIntents(ctx, due); err != nil {
			return err
		}
		if len(intents) == 0 {
			err = c.progress.WaitUntil(ctx, func() bool { return c.config.State.Position() != position })
		}
		if err == nil && len(due) < maxResolvedPerPass {
			err = platform.Sleep(ctx, c.runtime, c.tuning.ResolveDelay/5)
		}
		if err != nil {
			return err
		}
	}
}

// RevealStoredPuts publishes the outcomes of the open intents whose puts have committed, and fences none.
func (c *Client) RevealStoredPuts(ctx context.Context) error {
	intents, err := c.config.Index.ListOpenIntents()
	if err != nil {
		return fmt.Errorf("list open intents: %w", err)
	}
	for page := range slices.Chunk(intents, maxResolvedPerPass) {
		var due []*watchedIntent
		for _, intent := range page {
			due = append(due, &watchedIntent{Intent: intent, fenceTime: c.runtime.Now().Add(c.tuning.FenceDelay)})
		}
		if err := c.resolveDueIntents(ctx, due); err != nil {
			return err
		}
	}
	return nil
}

func (c *Client) selectDueIntents(intents []*record.Intent, previous map[intentID]*watchedIntent) (map[intentID]*watchedIntent, []*watchedIntent) {
	now, delay := c.runtime.Now(), c.tuning.ResolveDelay
	watched := make(map[intentID]*watchedIntent, len(intents))
	var due []*watchedIntent
	for _, intent := range intents {
		watch := previous[getIntentID(intent)]
		isNew := watch == nil || watch.readTime.Sub(now) > 2*delay // The clock may have been set back.
		if isNew {
			watch = &watchedIntent{Intent: intent, fenceTime: now.Add(c.tuning.FenceDelay)}
		}
		watched[getIntentID(intent)] = watch
		if isDue := !isNew && !now.Before(watch.readTime) && len(due) < maxResolvedPerPass; isNew || isDue {
			watch.readTime = now.Add(delay + drawDuration(c.runtime, delay*3/5))
			if isDue {
				due = append(due, watch)
			}
		}
	}
	return watched, due
}

func (c *Client) resolveDueIntents(ctx context.Context, due []*watchedIntent) error {
	var outcomes []*record.Record
	fetch := func(ctx context.Context, index uint64) (*record.Entry, error) {
		intentCtx, cancel := c.runtime.WithTimeout(ctx, 2*c.tuning.ResolveDelay)
		defer cancel()
		head, err := c.resolveIntent(intentCtx, due[index])
		if err != nil && intentCtx.Err() == nil {
			c.logger.Warn("cannot resolve an intent; retrying later", "name", due[index].Name, "error", err)
		}
		return head, ctx.Err()
	}
	err := prefetch(ctx, c.runtime, uint64(len(due)), resolveConcurrency, resolveConcurrency, fetch, func(head *record.Entry) (bool, error) {
		if head != nil {
			outcomes = append(outcomes, newOutcomeRecord(head))
		}
		return true, nil
	})
	if err != nil {
		return err
	}
	c.counters.resolvedIntents.Add(uint64(len(outcomes)))
	if err := c.Publish(ctx, outcomes...); err != nil && ctx.Err() == nil {
		c.logger.Warn("cannot publish the outcomes of open intents", "error", err)
	}
	return ctx.Err()
}

// resolveIntent returns the head that closes the intent, or nil if its put may still come.
func (c *Client) resolveIntent(ctx context.Context, watch *watchedIntent) (*record.Entry, error) {
	if !c.runtime.Now().Before(watch.fenceTime) && c.IsCurrent() {
		return c.fenceEntry(ctx, watch.Intent)
	}
	head, err := c.readHead(ctx, getIntentKey(watch.Intent).ObjectKey())
	if head.GetGeneration() > watch.BaseGeneration {
		return head, nil
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return nil, nil
	}
	return nil, err
}

// fenceEntry returns a head whose generation exceeds the base of intent. If there is none, it puts
// one that shows the same version, after which the intent's put cannot succeed.
func (c *Client) fenceEntry(ctx context.Context, intent *record.Intent) (*record.Entry, error) {
	key := getIntentKey(intent)
	for {
		object, header, payload, err := c.readEntryObject(ctx, key.ObjectKey(), "")
		if err == nil && namespace.NewKey(header.DirectoryId, header.Head.Name) != key {
			err = record.ErrCorrupt
		}
		if err == nil && header.Generation > intent.BaseGeneration {
			return namespace.NewEntry(header, object.ETag, object.VersionID), nil
		}
		isExpected := err == nil && object.ETag == intent.ExpectedEtag
		if !isExpected && (err == nil || errors.Is(err, objectstore.ErrNotFound) || errors.Is(err, record.ErrCorrupt)) {
			header, payload, err = c.rebuildEntry(ctx, intent)
		}
		if err != nil {
			return nil, fmt.Errorf("fence %s: %w", key.ObjectKey(), err)
		}
		header.Generation, header.Nonce = max(header.Generation, intent.BaseGeneration)+1, c.runtime.Uint64()
		version, err := c.put(ctx, key.ObjectKey(), record.EncodeEntryObject(header, payload), objectstore.ExpectETag(object.ETag))
		if err == nil {
			c.counters.fences.Add(1)
			return namespace.NewEntry(header, version.ETag, version.VersionID), nil
		}
		if !errors.Is(err, objectstore.ErrPreconditionFailed) {
			return nil, fmt.Errorf("fence %s: %w", key.ObjectKey(), err)
		}
	}
}

// rebuildEntry returns the indexed state of a key whose current object is absent, damaged or not
// the indexed one. Its generation is at least the feed position, which is above any generation that
// the key had before its tombstone was collected.
func (c *Client) rebuildEntry(ctx context.Context, intent *record.Intent) (*record.EntryHeader, []byte, error) {
	key := getIntentKey(intent)
	entry, err := c.config.Index.GetEntry(key)
	if err != nil {
		return nil, nil, err
	}
	header := &record.EntryHeader{DirectoryId: intent.DirectoryId, Head: namespace.LocateVersion(entry)}
	var payload []byte
	switch content := header.Head.GetContent(); {
	case entry == nil:
		header.Head = &record.Version{SaveId: platform.NewID(c.runtime), Name: intent.Name, IsTombstone: true, Site: c.config.Site}
	case entry.Generation == 0 && content != nil:
		header.Manifests = []*record.Manifest{{Hash: content.Hash, Size: content.Size, Adopted: content.Location}}
	case entry.Generation > 0:
		// If the indexed version is unreadable too, the name keeps its metadata and its reads fail.
		_, indexed, indexedPayload, err := c.readEntryObject(ctx, key.ObjectKey(), entry.VersionId)
		if err == nil {
			header, payload = indexed, indexedPayload
		} else if !errors.Is(err, objectstore.ErrNotFound) && !errors.Is(err, record.ErrCorrupt) {
			return nil, nil, err
		}
	}
	header.Generation = max(entry.GetGeneration(), c.config.State.Position())
	return header, payload, nil
}
