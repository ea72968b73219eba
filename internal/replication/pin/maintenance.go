package pin

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/platform/priority"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

const (
	pinRetryInterval = 5 * time.Second
	// Small files cost a round trip each, and large ones fill the link by themselves.
	smallPinFetchCount, largePinFetchCount = 128, 8
	// maxSmallPinBytes keeps the small files in flight within 16 MiB, so that they do not queue on the link.
	maxSmallPinBytes = 128 << 10
)

var errNotCached = errors.New("the disk has no space for the content")

// takePinWork returns the names to look at, which after a scan are all that are or were pinned.
func (p *Set) takePinWork(ctx context.Context) (keys map[namespace.Key]bool, err error) {
	p.mu.Lock()
	keys, needsScan := p.changedKeys, p.needsScan
	p.changedKeys, p.needsScan = map[namespace.Key]bool{}, false
	p.mu.Unlock()
	if !needsScan {
		return keys, nil
	}
	names, err := p.config.Cache.ListPinNames()
	for _, name := range names {
		directory, foldedName, _ := strings.Cut(name, "/")
		directoryID, parseErr := strconv.ParseUint(directory, 16, 64)
		key := namespace.Key{DirectoryID: directoryID, Name: foldedName}
		keys[key], err = true, errors.Join(err, parseErr)
		content, _ := p.config.Replica.GetShownContent(key) // updatePin meets the error again.
		p.budget.reserveBytes(key, content.GetSize(), true) // After a restart, the files that are cached come first.
	}
	for _, pin := range sortPins(p.getPins()) {
		err = errors.Join(err, p.walkPin(ctx, pin, func(key namespace.Key, _ *record.Content) { keys[key] = true }))
	}
	return keys, err
}

// Run keeps the cache's pins equal to the current content of the pinned names.
func (p *Set) Run(ctx context.Context) error {
	return platform.RunTasks(ctx, p.config.Runtime, p.maintainPins, p.pinCachedChanges)
}

// pinCachedChanges protects new versions that need no fetch. They could be evicted before maintainPins has ended a long one.
func (p *Set) pinCachedChanges(ctx context.Context) error {
	for ctx.Err() == nil {
		changed := p.keyChanged.Next()
		p.mu.Lock()
		keys := p.unexaminedKeys
		p.unexaminedKeys = map[namespace.Key]bool{}
		p.mu.Unlock()
		if len(keys) == 0 {
			_ = changed.Wait(ctx)
			continue
		}
		for _, key := range slices.SortedFunc(maps.Keys(keys), namespace.CompareKeys) {
			content, _ := p.retainPinnedContent(key) // updatePin meets each error again.
			if content != nil && p.config.Cache.IsCached(content) && p.budget.reserveBytes(key, content.Size, false) {
				_ = p.config.Cache.Pin(ctx, formatPinName(key), content)
			}
			p.config.Cache.Release(content)
		}
		p.mu.Lock()
		maps.Copy(p.changedKeys, keys)
		p.mu.Unlock()
		p.changed.Broadcast()
	}
	return nil
}

func (p *Set) maintainPins(ctx context.Context) error {
	var retryKeys []namespace.Key
	for ctx.Err() == nil {
		changed := p.changed.Next()
		if err := p.moveToReplacements(ctx); err != nil && ctx.Err() == nil {
			p.config.Logger.Warn("cannot move a pin to the directory that replaced its own", "error", err)
		}
		keys, err := p.takePinWork(ctx)
		if err != nil && ctx.Err() == nil {
			return fmt.Errorf("list pinned files: %w", err)
		}
		retryKeys = append(retryKeys, p.updatePins(ctx, slices.SortedFunc(maps.Keys(keys), namespace.CompareKeys))...)
		retryKeys = append(retryKeys, p.budget.listFittingKeys()...)
		if len(retryKeys) == 0 {
			_ = changed.Wait(ctx)
		} else if platform.Sleep(ctx, p.config.Runtime, pinRetryInterval) == nil {
			p.mu.Lock()
			for _, key := range retryKeys {
				p.changedKeys[key] = true
			}
			p.mu.Unlock()
			retryKeys = nil
		}
	}
	return nil
}

// updatePins returns the keys whose content could not be fetched.
func (p *Set) updatePins(ctx context.Context, keys []namespace.Key) (retryKeys []namespace.Key) {
	var smallKeys, largeKeys []namespace.Key
	for _, key := range keys {
		if content, _ := p.config.Replica.GetShownContent(key); content.GetSize() > maxSmallPinBytes { // updatePin meets the error again.
			largeKeys = append(largeKeys, key)
		} else {
			smallKeys = append(smallKeys, key)
		}
	}
	var mu sync.Mutex
	updateAll := func(keys []namespace.Key, concurrency int) {
		_ = platform.ForEach(ctx, p.config.Runtime, len(keys), concurrency, func(ctx context.Context, index int) error {
			if err := p.updatePin(ctx, keys[index]); err != nil {
				p.config.Logger.Debug("cannot fetch a pinned file", "name", keys[index].Name, "error", err)
				mu.Lock()
				defer mu.Unlock()
				retryKeys = append(retryKeys, keys[index])
			}
			return nil
		})
	}
	updateAll(smallKeys, smallPinFetchCount)
	updateAll(largeKeys, largePinFetchCount)
	return retryKeys
}

func formatPinName(key namespace.Key) string {
	return strconv.FormatUint(key.DirectoryID, 16) + "/" + key.Name
}

// retainPinnedContent returns the content that key shows, or nil unless it is pinned. The caller releases it.
func (p *Set) retainPinnedContent(key namespace.Key) (content *record.Content, err error) {
	err = p.config.Replica.Read(func(view *replica.View) error {
		if isPinned, err := p.Covers(view, key); err != nil || !isPinned {
			return err
		}
		shown, err := view.Lookup(key)
		content = shown.Version.GetContent()
		p.config.Cache.Retain(content)
		return err
	})
	return content, err
}

// updatePin releases the old content of key only once the new content is cached.
func (p *Set) updatePin(ctx context.Context, key namespace.Key) error {
	contents, name := p.config.Cache, formatPinName(key)
	content, err := p.retainPinnedContent(key)
	defer func() {
		if shown, _ := p.config.Replica.GetShownContent(key); content != nil && !proto.Equal(shown, content) {
			p.RecordChange(key) // pinCachedChanges may have pinned that during the fetch.
		}
	}()
	defer contents.Release(content)
	if err != nil {
		return err
	}
	if !p.budget.reserveBytes(key, content.GetSize(), false) {
		if err := p.overBudgetLock.Acquire(ctx); err != nil {
			return err
		}
		defer p.overBudgetLock.Release()
		if !p.budget.reserveBytes(key, content.Size, p.hasRoomInCache(content)) {
			return nil // Any earlier content stays pinned, and List shows the pin as incomplete.
		}
	}
	if content == nil {
		return contents.Unpin(name)
	}
	if !contents.HasSpaceForItems() && !contents.IsCached(content) {
		return errNotCached // A download would be dropped.
	}
	if err := contents.Fetch(priority.AddWork(ctx, priority.BackgroundBytes), content); err != nil {
		return err
	}
	if err := contents.Pin(ctx, name, content); err != nil || contents.IsCached(content) {
		return err
	}
	return errNotCached
}
