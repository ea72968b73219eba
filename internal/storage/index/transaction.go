package index

import (
	"bytes"
	"encoding/binary"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// maxWritersPerSite bounds the writers table. A writer is forgotten once this many later processes
// of its own site have published, so no other site can evict a running gateway.
const maxWritersPerSite = 1024

// transaction is the namespace.State of one Prepare: the stored rows with its own writes on top.
type transaction struct {
	rowReader
	encoder
	runtime platform.Runtime
	stored  kv.Reader
	// published supplies the open intents and the caches. It has the same rows as stored.
	published *view
	// sequence is that of the batch being applied.
	sequence      uint64
	formatVersion uint32
	// names holds the rows of the children, tombstones and intents tables, and rows all others.
	names    map[namespace.Key]*nameState
	lastName *nameState
	rows     map[string]*cachedRow
	writes   []*rowWrite
	// descriptorIDs holds every descriptor that the transaction writes, except those of its nameStates.
	descriptorIDs map[string]uint64
	// childCountChanges holds the change in each directory's number of live children.
	childCountChanges  map[uint64]int
	directories        map[uint64]*DirectoryEffect
	changedEntries     []*EntryEffect
	changedDirectories []*DirectoryEffect
	// timeChanges is nil unless Config.DerivesDirectoryTimes is set.
	timeChanges map[uint64][]directoryTimeChange
	// batchTime and moveTimes, by operation ID, are those of the batch being applied.
	batchTime int64
	moveTimes map[uint64]int64
	// isLarge means that names are read in parallel, and parentReadCount counts the parents read with them.
	isLarge         bool
	parentReadCount int
	err             error
}

func newTransaction(config Config, view *view) *transaction {
	t := &transaction{
		runtime: config.Runtime, stored: config.KV, published: view, formatVersion: view.checkpoint.RowFormat, rows: map[string]*cachedRow{},
		descriptorIDs:     map[string]uint64{},
		childCountChanges: map[uint64]int{}, directories: map[uint64]*DirectoryEffect{},
	}
	t.rowReader = rowReader{view.slot, func(key []byte) ([]byte, error) { return t.loadRow(key).value, nil }, view.descriptors}
	if config.DerivesDirectoryTimes {
		t.timeChanges = map[uint64][]directoryTimeChange{}
	}
	t.encoder = encoder{t.findOrAddDescriptor}
	return t
}

func (t *transaction) keepError(err error) {
	if t.err == nil {
		t.err = err
	}
}

func (t *transaction) loadRow(key []byte) *cachedRow {
	row := t.rows[string(key)]
	if row == nil {
		value, err := t.stored.Get(key)
		t.keepError(err)
		row = &cachedRow{key: key, value: value, storedValue: value}
		t.rows[string(key)] = row
	}
	return row
}

// setRow stores value, or deletes the row if value is nil.
func (t *transaction) setRow(key, value []byte) { t.writeRow(t.loadRow(key), rowValue{encoded: value}) }

// setMessage stores message, or deletes the row if it is a nil pointer.
func (t *transaction) setMessage(key []byte, message proto.Message) {
	var value []byte
	if message.ProtoReflect().IsValid() {
		var err error
		value, err = proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte{}, message)
		t.keepError(err)
	}
	t.setRow(key, value)
}

func (t *transaction) findOrAddDescriptor(descriptor []byte) uint64 {
	id := t.descriptorIDs[string(descriptor)]
	if id != 0 || len(descriptor) == 0 {
		return id
	}
	text := string(descriptor)
	if id, _ = t.published.descriptorIDs.Get(text); id == 0 {
		id = t.internStoredDescriptor(descriptor)
		t.published.descriptorIDs.Set(text, id, len(text))
	}
	t.descriptorIDs[text] = id
	return id
}

func (t *transaction) findOrAddNameDescriptor(name *nameState, descriptor []byte) uint64 {
	if name.descriptorID != 0 && bytes.Equal(descriptor, name.descriptor) {
		return name.descriptorID
	}
	return t.findOrAddDescriptor(descriptor)
}

func (t *transaction) internStoredDescriptor(descriptor []byte) uint64 {
	hashKey, counterKey := t.formatDescriptorHashKey(descriptor), t.formatTableKey(tableDescriptorIDs)
	id, err := t.getNumber(hashKey)
	if err == nil && id == 0 {
		id, err = t.getNumber(counterKey)
		id++
		t.setRow(counterKey, binary.AppendUvarint(nil, id))
		t.setRow(hashKey, binary.AppendUvarint(nil, id))
		t.setRow(t.formatIDKey(tableDescriptors, id), descriptor)
	}
	t.keepError(err)
	return id
}

func (t *transaction) GetFormatVersion() uint32 { return t.formatVersion }

func (t *transaction) SetFormatVersion(version uint32) { t.formatVersion = version }

func (t *transaction) GetEntry(key namespace.Key) *record.Entry { return t.loadName(key).New }

func (t *transaction) PutEntry(key namespace.Key, entry *record.Entry) {
	name := t.loadName(key)
	old := t.replaceEntry(name, entry)
	t.addTimeChange(key.DirectoryID, namespace.GetEntryChangeTime(old.GetVersion(), entry.Version), false)
	// Descriptor IDs are assigned in feed order, however late the entry is encoded.
	for version, depth := entry.Version, 0; version != nil && depth <= maxReplacedDepth; version, depth = version.Replaced, depth+1 {
		t.findOrAddNameDescriptor(name, version.Metadata.GetSecurityDescriptor())
	}
	if old != nil && old.Version.IsTombstone != entry.Version.IsTombstone {
		t.setEntryRow(name, old, rowValue{})
	}
	t.setEntryRow(name, entry, rowValue{entry: entry, name: name})
	isConflictCopy := func(version *record.Version) bool { return namespace.IsLive(version) && version.ConflictOf != "" }
	if isConflictCopy(entry.Version) {
		t.setRow(t.formatNameKey(tableConflicts, key), []byte{})
	} else if isConflictCopy(old.GetVersion()) {
		t.setRow(t.formatNameKey(tableConflicts, key), nil)
	}
}

// replaceEntry records the effect of giving a name an entry, or none, and returns the previous one.
func (t *transaction) replaceEntry(name *nameState, entry *record.Entry) (old *record.Entry) {
	if !name.isChanged {
		t.changedEntries = append(t.changedEntries, &name.EntryEffect)
	}
	old, name.New, name.isChanged = name.New, entry, true
	return old
}

func (t *transaction) setEntryRow(name *nameState, entry *record.Entry, value rowValue) {
	if entry.Version.IsTombstone {
		t.writeRow(&name.tombstoneRow, value)
	} else {
		t.setChildRow(name, value)
	}
}

func (t *transaction) setChildRow(name *nameState, value rowValue) {
	wasPresent := name.childRow.value != nil
	t.writeRow(&name.childRow, value)
	if isPresent := name.childRow.value != nil; isPresent && !wasPresent {
		t.childCountChanges[name.Key.DirectoryID]++
	} else if wasPresent && !isPresent {
		t.childCountChanges[name.Key.DirectoryID]--
	}
}

func (t *transaction) loadDirectory(id uint64) *DirectoryEffect {
	effect := t.directories[id]
	if effect == nil {
		directory, err := t.published.getCachedDirectory(id)
		t.keepError(err)
		effect = &DirectoryEffect{Old: directory, New: directory}
		t.directories[id] = effect
	}
	return effect
}

func (t *transaction) GetDirectory(id uint64) *record.Directory { return t.loadDirectory(id).New }

func (t *transaction) PutDirectory(directory *record.Directory) {
	effect := t.loadDirectory(directory.Id)
	old := effect.New
	if effect.New = directory; old == effect.Old {
		t.changedDirectories = append(t.changedDirectories, effect)
	}
	t.addDirectoryTimeChanges(old, directory)
	if isLinked(old) {
		t.setChildRow(t.loadName(namespace.NewKey(old.ParentId, old.Name)), rowValue{})
	}
	if isLinked(directory) {
		t.setChildRow(t.loadName(namespace.NewKey(directory.ParentId, directory.Name)), rowValue{encoded: encodeSubdirectory(directory.Id)})
	}
	if old.GetIsRemoved() {
		t.setRow(t.formatRemovalKey(old), nil)
	}
	if directory.IsRemoved {
		t.setRow(t.formatRemovalKey(directory), []byte{})
	}
	t.setRow(t.formatIDKey(tableDirectories, directory.Id), t.encodeDirectory(directory))
}

// isLinked reports whether directory has a row in its parent.
func isLinked(directory *record.Directory) bool {
	return directory != nil && !directory.IsRemoved && directory.Id != namespace.RootID
}

func (t *transaction) GetSubdirectoryID(key namespace.Key) uint64 {
	return parseSubdirectory(t.loadName(key).childRow.value)
}

func (t *transaction) HasChildren(id uint64) bool {
	childCount := t.childCountChanges[id]
	prefix := t.formatIDKey(tableChildren, id)
	t.keepError(t.stored.Scan(prefix, kv.PrefixEnd(prefix), func(_, _ []byte) bool {
		childCount++
		return childCount <= 0
	}))
	return childCount > 0
}

func (t *transaction) GetIntent(key namespace.Key) *record.Intent { return t.loadName(key).intent }

func (t *transaction) GetImportedObject(key string) *record.ImportedObject {
	object, err := getMessage[record.ImportedObject](&t.rowReader, append(t.formatTableKey(tableImports), key...))
	t.keepError(err)
	return object
}

func (t *transaction) PutImportedObject(object *record.ImportedObject) {
	t.setMessage(append(t.formatTableKey(tableImports), object.Key...), object)
}

func (t *transaction) PutIntent(key namespace.Key, intent *record.Intent) {
	name, value := t.loadName(key), rowValue{}
	if name.intent = intent; intent != nil {
		value.message = intent
	}
	t.writeRow(&name.intentRow, value)
}

func (t *transaction) PutReport(id uint64, report *record.Report) {
	t.setMessage(t.formatIDKey(tableReports, id), report)
}

func (t *transaction) PutSite(status *record.SiteStatus) {
	t.setMessage(append(t.formatTableKey(tableSites), status.Site...), status)
}

func (t *transaction) HasOperationID(id uint64) bool {
	return t.loadRow(t.formatIDKey(tableOperations, id)).value != nil
}

func (t *transaction) AddOperationID(id uint64) bool {
	isNew := !t.HasOperationID(id)
	t.setRow(t.formatIDKey(tableOperations, id), []byte{})
	return isNew
}

func (t *transaction) GetLastApplied(writerID uint64) uint64 {
	number, err := t.getNumber(t.formatIDKey(tableWriters, writerID))
	t.keepError(err)
	return number
}

func (t *transaction) SetLastApplied(writerID uint64, site string, number uint64) {
	t.setRow(t.formatIDKey(tableWriters, writerID), binary.AppendUvarint(nil, number))
	if number > 1 {
		return
	}
	key := append(t.formatTableKey(tableSiteWriters), site...)
	writerIDs := binary.BigEndian.AppendUint64(bytes.Clone(t.loadRow(key).value), writerID)
	if len(writerIDs) > 8*maxWritersPerSite {
		t.setRow(t.formatIDKey(tableWriters, binary.BigEndian.Uint64(writerIDs)), nil)
		writerIDs = writerIDs[8:]
	}
	t.setRow(key, writerIDs)
}
