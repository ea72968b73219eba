// Package pin keeps chosen files and directory trees in a site's cache. A pin follows its file or
// directory through renames.
package pin

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/journal"
	"sitefs/internal/storage/record"
)

// Config holds the dependencies of a Set.
type Config struct {
	Runtime platform.Runtime
	Logger  *slog.Logger
	Journal *journal.Journal
	Replica *replica.Replica
	Cache   *cache.Cache
}

// Set holds the pins of one site, and the work that Run has to do.
type Set struct {
	config Config
	// changed wakes maintainPins, and keyChanged wakes pinCachedChanges.
	changed, keyChanged *platform.Signal
	budget              *budget
	// overBudgetLock admits one file at a time beyond budget, since hasRoomInCache does not count running fetches.
	overBudgetLock *platform.Semaphore

	// mu is taken after the replica's locks and before the journal's.
	mu sync.Mutex
	// pins has the key of each pin after directory merges. That of a directory has an empty name.
	pins map[namespace.Key]*record.Pin
	// journalIDs are the live journal records, of which the last holds pins.
	journalIDs []journal.ID
	// needsScan asks for a walk of all pinned trees, and changedKeys for a look at single names.
	needsScan   bool
	changedKeys map[namespace.Key]bool
	// unexaminedKeys become changedKeys once pinCachedChanges has looked at them.
	unexaminedKeys map[namespace.Key]bool
}

// Open recovers the pins. Call it before the replica's Run.
func Open(config Config) (*Set, error) {
	p := &Set{config: config, changed: platform.NewSignal(config.Runtime), needsScan: true, changedKeys: map[namespace.Key]bool{}}
	p.keyChanged, p.unexaminedKeys = platform.NewSignal(config.Runtime), map[namespace.Key]bool{}
	p.budget = newBudget(config.Cache.Statistics().MaxCacheBytes)
	p.overBudgetLock = platform.NewSemaphore(config.Runtime, 1)
	if err := p.load(); err != nil {
		return nil, fmt.Errorf("load pins: %w", err)
	}
	config.Replica.Subscribe(p.applyEvents)
	return p, nil
}

func (p *Set) applyEvents(events []replica.Event) {
	for _, event := range events {
		if event.Kind == replica.EventDirectory && len(p.getPins()) > 0 {
			p.changed.Broadcast() // For moveToReplacements.
		}
		if event.Kind == replica.EventMerge || event.Kind == replica.EventRescan {
			_ = p.config.Replica.Read(func(view *replica.View) error {
				p.mu.Lock()
				defer p.mu.Unlock()
				p.replacePins(view, sortPins(p.pins))
				return nil
			})
		}
	}
}

// replacePins requires mu.
func (p *Set) replacePins(view *replica.View, pins []*record.Pin) {
	p.pins = map[namespace.Key]*record.Pin{}
	for _, pin := range pins {
		pin = proto.CloneOf(pin)
		pin.DirectoryId = view.ResolveDirectoryID(pin.DirectoryId)
		p.pins[getKey(pin)] = combinePins(p.pins[getKey(pin)], pin)
	}
	p.needsScan = true
	p.changed.Broadcast()
}

// RecordChange tells the set that key shows other content, or that its content has been cached.
func (p *Set) RecordChange(key namespace.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.pins) > 0 {
		p.unexaminedKeys[key] = true
		p.keyChanged.Broadcast()
	}
}

// RecordDirectoryMove requests a scan if transaction moves a directory into or out of a pinned tree.
func (p *Set) RecordDirectoryMove(transaction *replica.Transaction, oldParentID, newParentID uint64) {
	wasPinned, oldErr := p.Covers(transaction.View, namespace.Key{DirectoryID: oldParentID})
	isPinned, newErr := p.Covers(transaction.View, namespace.Key{DirectoryID: newParentID})
	if wasPinned != isPinned || oldErr != nil || newErr != nil {
		transaction.OnCommit(func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.needsScan = true
			p.changed.Broadcast()
		})
	}
}

// Covers reports whether key, or a directory above it, is pinned.
func (p *Set) Covers(view *replica.View, key namespace.Key) (bool, error) {
	pins := p.getPins()
	if isPinned := pins[key] != nil; isPinned || len(pins) == 0 {
		return isPinned, nil
	}
	return view.HasAncestor(key.DirectoryID, func(id uint64) bool { return pins[namespace.Key{DirectoryID: id}] != nil })
}

// getPins returns a map that is never modified.
func (p *Set) getPins() map[namespace.Key]*record.Pin {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.pins
}

func sortPins(pins map[namespace.Key]*record.Pin) []*record.Pin {
	return slices.SortedFunc(maps.Values(pins), func(a, b *record.Pin) int { return namespace.CompareKeys(getKey(a), getKey(b)) })
}

func getKey(pin *record.Pin) namespace.Key { return namespace.NewKey(pin.DirectoryId, pin.Name) }

func getPath(view *replica.View, pin *record.Pin) string {
	return strings.TrimSuffix(view.GetChildPath(pin.DirectoryId, pin.Name), "/")
}

// Add pins the file at path, or all present and future files beneath it. It returns once the pin is
// durable; List shows the progress of fetching. The error matches fs.ErrNotExist if path is absent.
func (p *Set) Add(ctx context.Context, path string) error {
	return p.changePins(ctx, func(transaction *replica.Transaction, pins []*record.Pin) ([]*record.Pin, error) {
		key, shown, err := transaction.LookupPath(path)
		switch {
		case err != nil:
			return nil, err
		case !shown.IsLive():
			return nil, fmt.Errorf("pin %q: %w", path, fs.ErrNotExist)
		}
		pin := newFilePin(key.DirectoryID, shown.Version)
		if shown.Directory != nil {
			pin = &record.Pin{DirectoryId: shown.Directory.Id}
		}
		p.writeChangeTime(transaction, getKey(pin), pin)
		return append(pins, pin), nil
	})
}

// Remove removes the pin that List shows at path. The error matches fs.ErrNotExist if there is none.
func (p *Set) Remove(ctx context.Context, path string) error {
	return p.changePins(ctx, func(transaction *replica.Transaction, pins []*record.Pin) ([]*record.Pin, error) {
		remaining := slices.DeleteFunc(pins, func(pin *record.Pin) bool {
			isRemoved := namespace.FoldName(getPath(transaction.View, pin)) == namespace.FoldName(path)
			if isRemoved {
				p.writeChangeTime(transaction, getKey(pin), nil)
			}
			return isRemoved
		})
		if len(remaining) == len(pins) {
			return nil, fmt.Errorf("unpin %q: %w", path, fs.ErrNotExist)
		}
		return remaining, nil
	})
}
