package replica

import (
	"context"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/merge"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// maxQueuedEventCount is the number of undelivered events at which the feed waits.
const maxQueuedEventCount = 1 << 16

// EventKind is the kind of an Event.
type EventKind int

// Kinds of Event.
const (
	// EventFile means that Key shows Version instead of OldVersion.
	EventFile EventKind = iota + 1
	// EventDirectory means that a directory went from OldDirectory to Directory. Nil is absent.
	EventDirectory
	// EventMerge means that the ID of OldDirectory now stands for Directory.
	EventMerge
	// EventRescan means that anything may have changed.
	EventRescan
	// EventRemovedMove means that another site has moved OldDirectory, which the view shows as removed, to Directory.
	EventRemovedMove
)

// Event is a change of the view that no Update made.
type Event struct {
	Kind                    EventKind
	Key                     namespace.Key
	OldVersion, Version     *record.Version
	OldDirectory, Directory *record.Directory
	// MoverPosition is a feed position that the site which has moved Directory had reached by then, or 0.
	MoverPosition uint64
}

// Subscribe adds a listener. Run calls listeners in order from one task, with no lock held.
func (r *Replica) Subscribe(listener func([]Event)) {
	r.writerMu.Lock()
	defer r.writerMu.Unlock()
	r.listeners = append(r.listeners, listener)
}

func (r *Replica) emit(event Event) {
	r.eventsMu.Lock()
	defer r.eventsMu.Unlock()
	event.MoverPosition = r.moverPositions[event.Directory.GetId()]
	r.events = append(r.events, event)
	r.queuedEventCount.Store(int64(len(r.events)))
	r.eventsReady.Broadcast()
}

func (r *Replica) emitFileChange(key namespace.Key, before, after *record.Version) {
	if !namespace.IsLive(before) && !namespace.IsLive(after) {
		return
	}
	// Storing a change drops its ancestors and its inheritance, and sets its creation sequence. Clients see none of those.
	hasSameMetadata := func() bool {
		earlier, later := merge.CopyMetadata(before.GetMetadata()), merge.CopyMetadata(after.GetMetadata())
		earlier.Inheritance, earlier.CreationSequence = later.Inheritance, later.CreationSequence
		return proto.Equal(earlier, later)
	}
	if before.GetSaveId() != after.GetSaveId() || before.GetName() != after.GetName() || !hasSameMetadata() {
		r.emit(Event{Kind: EventFile, Key: key, OldVersion: before, Version: after})
	}
}

// emitDirectoryChange compares the current state of a directory with before.
func (r *Replica) emitDirectoryChange(id uint64, before *record.Directory) error {
	if before.GetIsRemoved() {
		before = nil
	}
	after, err := (&View{replica: r}).GetDirectory(id)
	before, after = omitCreationFields(before), omitCreationFields(after)
	if _, isMerged := r.getMergeTarget(id); err == nil && !isMerged && !proto.Equal(before, after) {
		r.emit(Event{Kind: EventDirectory, OldDirectory: before, Directory: after})
	}
	return err
}

// omitCreationFields returns directory, which may be nil, without the fields in which its pending and its stored make differ.
func omitCreationFields(directory *record.Directory) *record.Directory {
	if metadata := directory.GetMetadata(); metadata.GetInheritance() != nil || metadata.GetCreationSequence() != 0 {
		directory = proto.CloneOf(directory)
		directory.Metadata.Inheritance, directory.Metadata.CreationSequence = nil, 0
	}
	return directory
}

func (r *Replica) deliverEvents(ctx context.Context) error {
	for {
		ready := r.eventsReady.Next()
		r.writerMu.RLock()
		r.eventsMu.Lock()
		events, listeners, position := r.events, r.listeners, r.Position()
		r.events = nil
		r.queuedEventCount.Store(0)
		r.eventsMu.Unlock()
		r.writerMu.RUnlock()
		r.eventsTaken.Broadcast()
		if len(events) > 0 {
			for _, listener := range listeners {
				listener(events)
			}
			r.removeUndeliveredMoves(events, position)
		}
		if ready.Wait(ctx) != nil {
			return nil
		}
	}
}

// viewCapture remembers what some names and directories showed, to emit events for the difference.
type viewCapture struct {
	files       []keyed[*record.Version]
	directories []*record.Directory
	// directoryIDs parallels directories, whose elements may be nil.
	directoryIDs []uint64
}

func (r *Replica) captureView(keys []namespace.Key, directoryIDs []uint64) (viewCapture, error) {
	capture := viewCapture{directoryIDs: directoryIDs}
	isCaptured := make(map[namespace.Key]bool, len(keys))
	for _, key := range keys {
		if isCaptured[key] {
			continue
		}
		isCaptured[key] = true
		node, err := (&View{replica: r}).Lookup(key)
		if err != nil {
			return capture, err
		}
		capture.files = append(capture.files, keyed[*record.Version]{key, node.Version})
	}
	for _, id := range directoryIDs {
		directory, err := r.getDirectory(id)
		if err != nil {
			return capture, err
		}
		capture.directories = append(capture.directories, directory)
	}
	return capture, nil
}

func (r *Replica) emitDifferences(capture viewCapture) error {
	for index, id := range capture.directoryIDs {
		if err := r.emitDirectoryChange(id, capture.directories[index]); err != nil {
			return err
		}
	}
	for _, file := range capture.files {
		node, err := (&View{replica: r}).Lookup(file.key)
		if err != nil {
			return err
		}
		r.emitFileChange(file.key, file.value, node.Version)
	}
	return nil
}
