package vfs

import (
	"maps"
	"slices"
	"sync"
	"time"

	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/storage/record"
)

// DraftStore copies drafts to the bucket, apart from the versions of their names. Its methods must not
// block or call the replica. The caller retains the content of a draft until its next call with that ID.
type DraftStore interface {
	// Update sets the acknowledged state of a file.
	Update(draft *record.Draft)
	// Archive stores a cut-off save. If onStored succeeds, the content is not read again.
	Archive(draft *record.Draft, onStored func(*record.Content) error)
	// Release removes the stored draft once the changes that are pending now are stored.
	Release(id uint64)
}

// draftIndex lists the branches whose draft each client flushed, in the order of their first flushes.
type draftIndex struct {
	mu       sync.Mutex
	branches map[Client][]*branch // Copied on write.
	// expiryTimes has when each client's last waitForOverwrite has expired, for overwriteWaitPause.
	expiryTimes map[Client]time.Time
}

// overwriteWaitPause keeps a program that waits for its own overwrite from doing so for each of many files.
const overwriteWaitPause = 10 * time.Second

func (x *draftIndex) recordExpiry(client Client, now time.Time) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.expiryTimes == nil {
		x.expiryTimes = map[Client]time.Time{}
	}
	maps.DeleteFunc(x.expiryTimes, func(_ Client, expiryTime time.Time) bool { return now.Sub(expiryTime).Abs() >= overwriteWaitPause })
	x.expiryTimes[client] = now
}

func (x *draftIndex) hasRecentExpiry(client Client, now time.Time) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	expiryTime, exists := x.expiryTimes[client]
	return exists && now.Sub(expiryTime).Abs() < overwriteWaitPause
}

func (x *draftIndex) listBranches(client Client) []*branch {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.branches[client]
}

func (x *draftIndex) addBranch(client Client, b *branch) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if !slices.Contains(x.branches[client], b) {
		x.branches[client] = append(slices.Clip(x.branches[client]), b)
	}
}

func (x *draftIndex) removeBranch(client Client, b *branch) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.branches[client] = slices.DeleteFunc(slices.Clone(x.branches[client]), func(other *branch) bool { return other == b })
	if len(x.branches[client]) == 0 {
		delete(x.branches, client)
	}
}

// GetDelayedAppendAge returns the age of the oldest draft with a closed append, or 0 if there is none. Such a save is
// complete, so only its version stores it.
func (v *Volume) GetDelayedAppendAge() (age time.Duration) {
	v.draftsByClient.mu.Lock()
	branches := slices.Concat(slices.Collect(maps.Values(v.draftsByClient.branches))...)
	v.draftsByClient.mu.Unlock()
	for _, b := range branches {
		b.node.mu.Lock()
		if b.hasDelayedAppend {
			age = max(age, v.now().Sub(b.firstFlushTime), time.Nanosecond)
		}
		b.node.mu.Unlock()
	}
	return age
}

// getDraft returns the draft, which may be nil, and the handle that flushed it.
func (b *branch) getDraft() (*record.Draft, *fileHandle) {
	b.node.mu.Lock()
	defer b.node.mu.Unlock()
	return b.flushed, b.flushedBy
}

// recordDraft journals the draft of c, whose new changes exclusions hide. It needs the operationLock.
func (b *branch) recordDraft(c *commit, exclusions []*exclusion) error {
	v, file, author := b.volume, b.node, c.author
	b.isSynced = false
	return v.updateNode(file, func(t *transaction) error {
		if file.isDetached {
			return nil
		}
		draft := file.locate(t.View, c.draft)
		previous, previousAuthor := b.getDraft()
		if previous != nil {
			draft.Id = previous.Id // Each flush overwrites one record and one object.
		}
		deferred := b.getDeferredMetadata(author.client)
		if c.session != nil && c.session.stream.name == "" {
			t.endRecreate(b)
			deferred.draftDescriptor = deferred.change.SecurityDescriptor
		}
		if draft.IsDataModified && deferred.draftDescriptor != nil {
			draft.DeferredDescriptor, draft.InterimDescriptor = deferred.draftDescriptor, deferred.interimDescriptor
		}
		if draft.IsDataModified && c.session != nil {
			draft.DatabaseDataIds = v.listDatabaseDataIDs(file, author.client)
		}
		t.PutRecord(localstate.MakeKey(localstate.FlushedTable, draft.Id), draft)
		t.holdDirectory(b, draft.DirectoryId)
		t.onCommit(func() {
			v.config.Cache.Retain(draft.Version.Content)
			defer v.config.Cache.Release(previous.GetVersion().GetContent())
			v.config.Drafts.Update(draft)
			if previous != nil && previousAuthor.client != author.client {
				v.draftsByClient.removeBranch(previousAuthor.client, b)
			}
			v.draftsByClient.addBranch(author.client, b)
			v.prioritizeFile(file)
			file.mu.Lock()
			defer file.mu.Unlock()
			b.flushed, b.flushedBy, b.flushedChange = draft, author, c.change
			b.setDeferredMetadata(deferred)
			if b.useTime = v.now(); previous == nil {
				b.firstFlushTime = b.useTime
			}
			b.hasDelayedAppend = b.hasDelayedAppend || c.isDelayedAppend
			if c.session.isOverwriter() {
				b.flushedOverwriter = new(c.session.client)
			}
			c.confirm()
			c.advanceBranch(b)
			for _, e := range exclusions {
				e.isFlushed = true
			}
			b.startTimer()
		})
		return nil
	})
}

// removeDraft deletes the draft of b, if it has one.
func (t *transaction) removeDraft(b *branch) {
	draft, writer := b.getDraft()
	if draft == nil {
		return
	}
	t.onCommit(func() {
		t.volume.draftsByClient.removeBranch(writer.client, b)
		b.node.mu.Lock()
		defer b.node.mu.Unlock()
		b.flushed, b.flushedOverwriter, b.hasDelayedAppend = nil, nil, false
		for _, e := range b.node.exclusions {
			e.isFlushed = e.isFlushed && e.guarded != b
		}
	})
	t.holdDirectory(b, 0)
	t.removeDraftRecord(localstate.FlushedTable, draft)
}

// removeDraftRecord deletes draft from table and releases its content.
func (t *transaction) removeDraftRecord(table byte, draft *record.Draft) {
	t.PutLocal(localstate.MakeKey(table, draft.Id), nil)
	t.onCommit(func() {
		t.volume.config.Drafts.Release(draft.Id)
		t.volume.config.Cache.Release(draft.Version.Content)
	})
}
