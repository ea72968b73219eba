package vfs

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

type queuedEvent struct {
	Event
	// client is nil unless a local client made the change.
	client *Client
}

// eventQueue delivers events in the order of their changes, although no lock is held: whichever task
// finds it idle delivers until it is empty.
type eventQueue struct {
	mu           platform.Mutex
	listeners    []*func(Event) // Copied on write.
	queued       []queuedEvent
	isDelivering bool
}

// Subscribe implements FileSystem.
func (v *Volume) Subscribe(listener func(Event)) (cancel func()) {
	q := &v.events
	q.mu.Lock()
	defer q.mu.Unlock()
	q.listeners = append(slices.Clip(q.listeners), &listener)
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.listeners = slices.DeleteFunc(slices.Clone(q.listeners), func(other *func(Event)) bool { return other == &listener })
	}
}

func (q *eventQueue) add(events []queuedEvent) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.queued = append(q.queued, events...)
}

func (q *eventQueue) deliver(audit func(Client, Event)) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for !q.isDelivering && len(q.queued) > 0 {
		events, listeners := q.queued, q.listeners
		q.queued, q.isDelivering = nil, true
		q.mu.Unlock()
		for _, event := range events {
			if audit != nil && event.client != nil {
				audit(*event.client, event.Event)
			}
			for _, listener := range listeners {
				(*listener)(event.Event)
			}
		}
		q.mu.Lock()
		q.isDelivering = false
	}
}

// emit queues an event that no handle caused.
func (t *transaction) emit(event Event) { t.events = append(t.events, queuedEvent{Event: event}) }

// emitLocal queues an event that a client caused through origin.
func (t *transaction) emitLocal(origin Handle, client *Client, event Event) {
	event.Origin, event.Node = origin, origin.Node()
	t.events = append(t.events, queuedEvent{event, client})
}

// maxItemizedEvents is the number of simultaneous remote changes above which those of files that
// are not open are published as one EventRescan. In a large namespace, the path of one event costs
// several disk reads.
const maxItemizedEvents = 4096

// applyRemoteEvents reacts to the changes of the view that no local transaction made.
func (v *Volume) applyRemoteEvents(events []replica.Event) {
	isBulk := len(events) > maxItemizedEvents
	if isBulk {
		defer v.publishEvent(func(*replica.View) Event { return Event{Kind: EventRescan, AreOpenFilesItemized: true} })
	}
	var openFiles openFileIndex
	for _, event := range events {
		var err error
		switch event.Kind {
		case replica.EventFile:
			err = v.applyFileEvent(event, isBulk)
		case replica.EventDirectory:
			err = v.applyDirectoryEvent(event.OldDirectory, event.Directory, &openFiles)
		case replica.EventMerge:
			v.applyMergeEvent(event.OldDirectory, event.Directory)
		case replica.EventRescan:
			err = v.removeAliasesIf(func(*record.DirectoryAlias) bool { return false }) // A snapshot has no event for a new directory.
			v.announceOpenFiles(v.listOpenFiles)
			v.background.Go(func() error { return v.versions.ResumePrefetches(v.lifetime) })
			v.publishEvent(func(*replica.View) Event { return Event{Kind: EventRescan} })
		}
		if err != nil {
			v.config.Logger.Error("cannot update local records after a remote change", "name", event.Key.Name, "error", err)
		}
	}
}

// publishEvent delivers an event that needs no transaction.
func (v *Volume) publishEvent(build func(*replica.View) Event) {
	_ = v.read(func(view *replica.View) error {
		v.events.add([]queuedEvent{{Event: build(view)}})
		return nil
	})
	v.events.deliver(v.config.Audit)
}

func (v *Volume) applyFileEvent(change replica.Event, isBulk bool) error {
	key, before, after := change.Key, change.OldVersion, change.Version
	// The arrival is recorded first, so that a client that reacts to the event finds it.
	err := v.versions.ApplyChange(key, before, after)
	if namespace.IsLive(after) && (!namespace.IsLive(before) || namespace.AreDistinctNames(before.Name, after.Name)) && v.isFileOpen(key) {
		v.followVariantName(key)
	}
	if isBulk && !v.isFileOpen(key) {
		return err
	}
	v.config.Replica.PreloadAncestors(key.DirectoryID)
	v.publishEvent(func(view *replica.View) Event {
		event := v.describeOpenFiles(view, key)
		event.Kind = EventMetadataChanged
		name := after.GetName()
		switch {
		case !namespace.IsLive(after):
			event.Kind, name = EventRemoved, before.GetName()
		case !namespace.IsLive(before):
			event.Kind = EventAdded
		case before.SaveId != after.SaveId:
			event.Kind = EventModified
		case before.Name != after.Name:
			event.Kind, event.OldPath = EventRenamed, view.GetChildPath(key.DirectoryID, before.Name)
		}
		event.Path, event.OpenAncestors = view.GetChildPath(key.DirectoryID, name), v.listOpenAncestors(view, key.DirectoryID)
		return event
	})
	return err
}

// listOpenAncestors starts with parentID, and omits the root.
func (v *Volume) listOpenAncestors(view *replica.View, parentID uint64) (ancestors []Ancestor) {
	for distance := 1; parentID != namespace.RootID && distance <= MaxPathDepth; distance++ {
		directory, _ := view.GetDirectory(parentID) // After an error the event is delivered by its path only.
		if directory == nil {
			break
		}
		if open := v.findDirectory(directory.Id); open != nil {
			ancestors = append(ancestors, Ancestor{open.id, distance})
		}
		parentID = directory.ParentId
	}
	return ancestors
}

// describeOpenFiles returns an event with the effect of a remote change on the nodes of key, and records
// that they have seen it. It uses the view, since a node may have been opened after the change.
func (v *Volume) describeOpenFiles(view *replica.View, key namespace.Key) (event Event) {
	for _, file := range v.listFiles(key) {
		if shown, _ := file.lookup(view); namespace.IsLive(shown.Version) && event.Node == 0 {
			v.recordRemoteChange(file, shown.Version)
			previous := file.setKnownVersion(shown.Version)
			event.Node, event.HasNewData = file.id, !v.haveSameData(previous, shown.Version)
			event.HasSameData, event.WrittenStreams = !event.HasNewData, listWrittenStreams(previous, shown.Version)
		} else {
			event.DisplacedNodes = append(event.DisplacedNodes, file.id)
		}
	}
	return event
}

// listWrittenStreams returns the names of the streams of current that previous lacks or has from another write.
func listWrittenStreams(previous, current *record.Version) (streamNames []string) {
	for _, stream := range current.Streams {
		if !slices.ContainsFunc(previous.GetStreams(), func(other *record.Stream) bool { return other.Name == stream.Name && proto.Equal(other, stream) }) {
			streamNames = append(streamNames, stream.Name)
		}
	}
	return streamNames
}

// listWrittenDirectoryStreams is listWrittenStreams for a directory. previous may be nil.
func listWrittenDirectoryStreams(previous, current *record.Directory) (streamNames []string) {
	for _, stream := range current.Streams {
		isUnchanged := func(other *record.InlineStream) bool {
			return other.Name == stream.Name && bytes.Equal(other.Data, stream.Data)
		}
		if !slices.ContainsFunc(previous.GetStreams(), isUnchanged) {
			streamNames = append(streamNames, stream.Name)
		}
	}
	return streamNames
}

// announceOpenFiles queues an event for each listed file whose version has changed without one.
func (v *Volume) announceOpenFiles(listFiles func() []*node) {
	_ = v.read(func(view *replica.View) error {
		for _, file := range listFiles() {
			shown, _ := view.Lookup(file.key)
			file.mu.Lock()
			isChanged := shown.Version.GetSaveId() != file.knownVersion.GetSaveId()
			file.mu.Unlock()
			if isChanged {
				event := v.describeOpenFiles(view, file.key)
				event.Kind, event.Path = EventModified, view.GetChildPath(file.key.DirectoryID, file.name)
				v.events.add([]queuedEvent{{Event: event}})
			}
		}
		return nil
	})
}

func (v *Volume) isFileOpen(key namespace.Key) (isOpen bool) {
	_ = v.read(func(*replica.View) error {
		isOpen = v.findFile(key).getID() != 0
		return nil
	})
	return isOpen
}

func (v *Volume) applyDirectoryEvent(before, after *record.Directory, openFiles *openFileIndex) (err error) {
	event := Event{Kind: EventMetadataChanged, IsDirectory: true}
	switch {
	case after == nil:
		event.Kind, after = EventRemoved, before
		v.updateRecords(func(t *transaction) error {
			t.keepRemovedParent(before)
			_, err := t.recordFormerPaths(before, openFiles)
			return err
		})
	case before == nil:
		event.Kind = EventAdded
	case before.ParentId != after.ParentId || before.Name != after.Name:
		event.Kind = EventRenamed
	case proto.Equal(&record.Directory{Metadata: before.Metadata, Streams: before.Streams}, &record.Directory{Metadata: after.Metadata, Streams: after.Streams}):
		return nil // Only bookkeeping changed, as when this site's own operation is sequenced.
	}
	if event.Kind == EventAdded || event.Kind == EventRenamed {
		err = v.update(func(t *transaction) error {
			t.removeAlias(namespace.GetDirectoryKey(after))
			if before == nil || namespace.GetDirectoryKey(before) == namespace.GetDirectoryKey(after) {
				return nil
			}
			t.volume.config.Pins.RecordDirectoryMove(t.Transaction.Transaction, before.ParentId, after.ParentId)
			files, err := t.recordFormerPaths(before, openFiles)
			if err != nil {
				return err
			}
			return t.addAlias(before, files)
		})
	}
	if event.Kind == EventRenamed && err == nil {
		err = v.keepRemovedAncestors(before.ParentId)
	}
	v.publishEvent(func(view *replica.View) Event {
		event.Path, event.Node = getDirectoryPath(view, after), v.findDirectory(after.Id).getID()
		event.OpenAncestors, event.WrittenStreams = v.listOpenAncestors(view, after.ParentId), listWrittenDirectoryStreams(before, after)
		if event.Kind == EventRenamed {
			event.OldPath = getDirectoryPath(view, before)
			files, directories, listErr := openFiles.listOpenNodesBeneath(v, view, after.Id)
			for _, open := range append(files, directories...) {
				event.OpenDescendants = append(event.OpenDescendants, open.id)
			}
			err = cmp.Or(err, listErr)
		}
		return event
	})
	return err
}

func (v *Volume) applyMergeEvent(merged, target *record.Directory) {
	v.updateRecords(func(t *transaction) error {
		t.onCommit(func() { v.mergeNodes(merged.Id, target.Id) })
		return nil
	})
	v.updateRecords(func(t *transaction) error { return t.moveDirectoryRecords(merged.Id, target.Id) })
	// The directory suddenly holds the other site's files.
	v.announceOpenFiles(func() []*node { return v.listOpenChildren(target.Id) })
	v.publishEvent(func(*replica.View) Event { return Event{Kind: EventRescan, AreOpenFilesItemized: true} })
}
