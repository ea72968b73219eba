package index

import (
	"cmp"
	"context"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// The apply function is sequential. So that it does little but decide, the rows of the names that
// an update mentions are read and decoded ahead of it, and encoded and hashed after it, in parallel.
const (
	parallelGroupSize   = 256
	parallelConcurrency = 16
	// sortWindowSize consecutive names are sorted together before they are cut into groups, so that the
	// rows of a group lie in few tables. The apply function cannot start until one window is read.
	sortWindowSize = parallelConcurrency * parallelGroupSize
)

// runInGroups calls task for consecutive parts of items.
func runInGroups[T any](runtime platform.Runtime, items []T, task func(group []T) error) error {
	if len(items) <= parallelGroupSize {
		return task(items)
	}
	groups := slices.Collect(slices.Chunk(items, parallelGroupSize))
	return platform.ForEach(context.Background(), runtime, len(groups), parallelConcurrency, func(_ context.Context, index int) error {
		return task(groups[index])
	})
}

// nameState is everything that a transaction holds at one name.
type nameState struct {
	EntryEffect
	// pendingGroup is set until the other fields may be used.
	pendingGroup *nameGroup
	isChanged    bool
	// hasLiveStoredParent is set if that is known without the row of the parent.
	hasLiveStoredParent               bool
	intent                            *record.Intent
	childRow, tombstoneRow, intentRow cachedRow
	// descriptor is that of the first record that mentions the name. descriptorID is its ID, or 0 if unknown.
	descriptor   []byte
	descriptorID uint64
}

// mention is a name in a record, with the metadata that the record gives it.
type mention struct {
	directoryID uint64
	name        string
	metadata    *record.Metadata
}

func listMentions(batches []*record.Batch) (mentions []mention) {
	addEntry := func(entry *record.Entry) {
		mentions = append(mentions, mention{entry.GetDirectoryId(), entry.GetVersion().GetName(), entry.GetVersion().GetMetadata()})
	}
	for _, batch := range batches {
		for _, submission := range batch.Submissions {
			for _, change := range submission.GetRecords() {
				switch kind := change.GetKind().(type) {
				case *record.Record_Outcome:
					addEntry(kind.Outcome)
				case *record.Record_Adoption:
					addEntry(kind.Adoption)
				case *record.Record_MetadataChange:
					mentions = append(mentions, mention{directoryID: kind.MetadataChange.GetDirectoryId(), name: kind.MetadataChange.GetName()})
				case *record.Record_DirectoryOperation:
					if operation := kind.DirectoryOperation; operation.GetName() != "" {
						mentions = append(mentions, mention{directoryID: operation.ParentId, name: operation.Name})
					}
				}
			}
		}
	}
	return mentions
}

// nameGroup is a run of names that one task reads.
type nameGroup struct {
	states []*nameState
	// parents holds the directories in which a file may be created, which checks that they are live.
	parents []DirectoryEffect
	err     error
	isRead  platform.Event
}

// startPrefetch reads names in the background, in the order in which the apply function needs them.
// It must run before the transaction is used, and wait must be called before the store is written.
func (t *transaction) startPrefetch(mentions []mention) (wait func()) {
	states, pointers := make([]nameState, len(mentions)), make([]*nameState, 0, len(mentions))
	t.names = make(map[namespace.Key]*nameState, len(mentions))
	for _, mention := range mentions {
		if key := namespace.NewKey(mention.directoryID, mention.name); t.names[key] == nil {
			state := &states[len(pointers)]
			state.Key, state.descriptor = key, mention.metadata.GetSecurityDescriptor()
			t.names[key], pointers = state, append(pointers, state)
		}
	}
	for window := range slices.Chunk(pointers, sortWindowSize) {
		slices.SortFunc(window, func(a, b *nameState) int {
			if a.Key.DirectoryID != b.Key.DirectoryID {
				return cmp.Compare(a.Key.DirectoryID, b.Key.DirectoryID)
			}
			return cmp.Compare(a.Key.Name, b.Key.Name)
		})
	}
	if t.isLarge = len(pointers) > parallelGroupSize; !t.isLarge {
		t.keepError(t.readNames(pointers))
		return func() {}
	}
	var groups []*nameGroup
	for members := range slices.Chunk(pointers, parallelGroupSize) {
		group := &nameGroup{states: members, isRead: t.runtime.NewEvent()}
		for _, state := range members {
			state.pendingGroup = group
		}
		groups = append(groups, group)
	}
	tasks := platform.NewGroup(t.runtime)
	tasks.Go(func() error {
		return platform.ForEach(context.Background(), t.runtime, len(groups), parallelConcurrency, func(_ context.Context, index int) error {
			groups[index].err = t.readGroup(groups[index])
			groups[index].isRead.Set()
			return nil
		})
	})
	return func() { t.keepError(tasks.Wait()) }
}

// readGroup reads only the stored rows, so it may run during the apply function.
func (t *transaction) readGroup(group *nameGroup) (err error) {
	if err := t.readNames(group.states); err != nil {
		return err
	}
	var parentIDs []uint64
	for _, state := range group.states {
		if !namespace.IsLive(state.Old.GetVersion()) {
			if state.hasLiveStoredParent = t.published.liveDirectories.contains(state.Key.DirectoryID); !state.hasLiveStoredParent {
				parentIDs = append(parentIDs, state.Key.DirectoryID)
			}
		}
		if state.descriptorID, err = t.findStoredDescriptor(state.descriptor); err != nil {
			return err
		}
	}
	group.parents, err = t.readDirectories(slices.Compact(parentIDs))
	return err
}

// findStoredDescriptor returns 0 if descriptor has no ID yet. It may run concurrently.
func (t *transaction) findStoredDescriptor(descriptor []byte) (id uint64, err error) {
	if id, _ = t.published.descriptorIDs.Get(string(descriptor)); id == 0 && len(descriptor) > 0 {
		if id, err = t.published.getNumber(t.formatDescriptorHashKey(descriptor)); id != 0 {
			t.published.descriptorIDs.Set(string(descriptor), id, len(descriptor))
		}
	}
	return id, err
}

// readDirectories returns those stored directories of the sorted ids that have a row.
func (t *transaction) readDirectories(ids []uint64) (effects []DirectoryEffect, err error) {
	keys := make([][]byte, len(ids))
	for index, id := range ids {
		keys[index] = t.formatIDKey(tableDirectories, id)
	}
	rows, err := kv.GetSorted(t.stored, keys)
	for index := 0; index < len(ids) && err == nil; index++ {
		if rows[index] != nil {
			var directory *record.Directory
			directory, err = t.published.decodeDirectory(ids[index], rows[index])
			effects = append(effects, DirectoryEffect{Old: directory, New: directory})
		}
	}
	return effects, err
}

// waitForGroup makes the rows of group usable. A directory that the transaction holds may be newer.
func (t *transaction) waitForGroup(group *nameGroup) {
	t.keepError(group.isRead.Wait(context.Background()))
	t.keepError(group.err)
	for _, state := range group.states {
		state.pendingGroup = nil
	}
	t.parentReadCount += len(group.parents)
	for index := 0; index < len(group.parents) && group.err == nil; index++ {
		if effect := &group.parents[index]; t.directories[effect.Old.Id] == nil {
			t.directories[effect.Old.Id] = effect
		}
	}
}

func (t *transaction) loadName(key namespace.Key) *nameState {
	if t.lastName != nil && t.lastName.Key == key {
		return t.lastName
	}
	if t.lastName = t.names[key]; t.lastName == nil {
		t.lastName = &nameState{EntryEffect: EntryEffect{Key: key}}
		t.names[key] = t.lastName
		t.keepError(t.readNames([]*nameState{t.lastName}))
	} else if group := t.lastName.pendingGroup; group != nil {
		t.waitForGroup(group)
	}
	return t.lastName
}

// readNames fills states, which are sorted, from the stored rows. It may run concurrently.
func (t *transaction) readNames(states []*nameState) (err error) {
	rows := make([]*cachedRow, 0, len(states))
	for _, state := range states {
		state.childRow.key, state.tombstoneRow.key = t.formatNameKey(tableChildren, state.Key), t.formatNameKey(tableTombstones, state.Key)
		state.intentRow.key, rows = t.formatNameKey(tableIntents, state.Key), append(rows, &state.childRow)
		state.intentRow.storedValue = t.published.intents[string(state.intentRow.key)]
		state.intentRow.value = state.intentRow.storedValue
	}
	if err := t.readRows(rows); err != nil {
		return err
	}
	rows = rows[:0]
	for index := range states {
		if !isFileRow(states[index].childRow.value) { // A live file has no tombstone.
			rows = append(rows, &states[index].tombstoneRow)
		}
	}
	err = t.readRows(rows)
	for index := 0; index < len(states) && err == nil; index++ {
		state := states[index]
		row := state.tombstoneRow.value
		if isFileRow(state.childRow.value) {
			row = state.childRow.value
		}
		if row != nil {
			state.Old, err = t.published.decodeEntry(state.Key, row)
			state.New = state.Old
		}
		if state.intentRow.value != nil && err == nil {
			state.intent, err = decodeMessage[record.Intent](nil, state.intentRow.value)
		}
	}
	return err
}

func isFileRow(row []byte) bool { return row != nil && parseSubdirectory(row) == 0 }

// readRows reads rows that are sorted by key.
func (t *transaction) readRows(rows []*cachedRow) error {
	keys := make([][]byte, len(rows))
	for index, row := range rows {
		keys[index] = row.key
	}
	values, err := kv.GetSorted(t.stored, keys)
	for index, value := range values {
		rows[index].value, rows[index].storedValue = value, value
	}
	return err
}
