package index

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

const builtShardBytes = 4 << 20

// SnapshotBuilder stores the first snapshot of a generated volume without running the apply function.
// It holds only live files and directories that were created once and never changed.
type SnapshotBuilder struct {
	runtime platform.Runtime
	store   objectstore.Store

	mu            sync.Mutex
	layer         *record.SnapshotLayer
	digest        digest
	descriptorIDs map[string]uint64
	// laterShards are of other tables than tableChildren. They are stored after it, since a loader divides its work at ascending first keys.
	laterShards []builtShard
	// scatteredRows lie between the rows of other parts. They are stored last, so that the other shards do not overlap.
	scatteredRows []builtRow
}

type builtShard struct {
	*record.SnapshotShard
	object []byte
}

// builtRow has a key without the slot byte.
type builtRow struct{ key, value []byte }

// NewSnapshotBuilder returns a builder of the snapshot at position.
func NewSnapshotBuilder(runtime platform.Runtime, store objectstore.Store, position uint64) *SnapshotBuilder {
	return &SnapshotBuilder{runtime: runtime, store: store, layer: &record.SnapshotLayer{Position: position, Nonce: runtime.Uint64()}, descriptorIDs: map[string]uint64{}}
}

// SnapshotPart collects the rows of a range of directory IDs. Different parts may be used concurrently.
type SnapshotPart struct {
	builder             *SnapshotBuilder
	firstDirectoryID    uint64
	descriptorIDs       map[string]uint64
	rows, scatteredRows []builtRow
}

// NewPart returns a part whose own directories have IDs from firstDirectoryID on. It may add children to earlier ones.
func (b *SnapshotBuilder) NewPart(firstDirectoryID uint64) *SnapshotPart {
	return &SnapshotPart{builder: b, firstDirectoryID: firstDirectoryID, descriptorIDs: map[string]uint64{}}
}

// AddEntry adds a live file.
func (p *SnapshotPart) AddEntry(entry *record.Entry) {
	key := namespace.GetEntryKey(entry)
	p.addRow(entry.DirectoryId, slot(firstSlot).formatNameKey(tableChildren, key), encoder{p.internDescriptor}.encodeEntry(entry, key.Name))
}

// AddDirectory adds a live directory.
func (p *SnapshotPart) AddDirectory(directory *record.Directory) {
	p.addRow(directory.ParentId, slot(firstSlot).formatNameKey(tableChildren, namespace.GetDirectoryKey(directory)), encodeSubdirectory(directory.Id))
	p.addRow(directory.Id, slot(firstSlot).formatIDKey(tableDirectories, directory.Id), encoder{p.internDescriptor}.encodeDirectory(directory))
}

func (p *SnapshotPart) addRow(directoryID uint64, key, value []byte) {
	if directoryID < p.firstDirectoryID {
		p.scatteredRows = append(p.scatteredRows, builtRow{key[1:], value})
	} else {
		p.rows = append(p.rows, builtRow{key[1:], value})
	}
}

func (p *SnapshotPart) internDescriptor(descriptor []byte) uint64 {
	id := p.descriptorIDs[string(descriptor)]
	if id == 0 && len(descriptor) > 0 {
		id = p.builder.internDescriptor(descriptor)
		p.descriptorIDs[string(descriptor)] = id
	}
	return id
}

func (b *SnapshotBuilder) internDescriptor(descriptor []byte) uint64 {
	b.mu.Lock()
	defer b.mu.Unlock()
	id := b.descriptorIDs[string(descriptor)]
	if id == 0 {
		id = uint64(len(b.descriptorIDs) + 1)
		b.descriptorIDs[string(descriptor)] = id
		b.scatteredRows = append(b.scatteredRows,
			builtRow{slot(firstSlot).formatDescriptorHashKey(descriptor)[1:], binary.AppendUvarint(nil, id)},
			builtRow{slot(firstSlot).formatIDKey(tableDescriptors, id)[1:], descriptor})
	}
	return id
}

// Store uploads the part's files and subdirectories, and leaves its other rows to Finish.
func (p *SnapshotPart) Store(ctx context.Context) error {
	b := p.builder
	var childShards []builtShard
	shards := b.encodeShards(p.rows)
	b.mu.Lock()
	b.scatteredRows = append(b.scatteredRows, p.scatteredRows...)
	for _, shard := range shards {
		if shard.FirstKey[0] == tableChildren {
			childShards = append(childShards, shard)
		} else {
			b.laterShards = append(b.laterShards, shard)
		}
	}
	b.mu.Unlock()
	return b.storeShards(ctx, childShards)
}

// Finish uploads the remaining shards and the manifest, once every part is stored. It sets the position and the digest of checkpoint.
func (b *SnapshotBuilder) Finish(ctx context.Context, checkpoint *record.Checkpoint) (*record.Snapshot, error) {
	b.scatteredRows = append(b.scatteredRows, builtRow{slot(firstSlot).formatTableKey(tableDescriptorIDs)[1:], binary.AppendUvarint(nil, uint64(len(b.descriptorIDs)))})
	slices.SortFunc(b.laterShards, func(first, second builtShard) int { return bytes.Compare(first.FirstKey, second.FirstKey) })
	if err := b.storeShards(ctx, append(b.laterShards, b.encodeShards(b.scatteredRows)...)); err != nil {
		return nil, err
	}
	checkpoint.Position, checkpoint.Digest = b.layer.Position, b.digest.encode()
	snapshot := &record.Snapshot{Checkpoint: checkpoint, Layers: []*record.SnapshotLayer{b.layer}}
	_, err := b.store.Put(ctx, latestKey, record.Encode(snapshot), objectstore.Condition{IfAbsent: true})
	return snapshot, err
}

// encodeShards adds rows to the digest, and returns them as shards that have one table each.
func (b *SnapshotBuilder) encodeShards(rows []builtRow) (shards []builtShard) {
	slices.SortFunc(rows, func(first, second builtRow) int { return bytes.Compare(first.key, second.key) })
	var shard shardBuilder
	var compressor shardCompressor
	var sum digest
	for index, row := range rows {
		sum.add(hashRow(row.key, row.value))
		shard.addRow(row.key, row.value)
		if index+1 == len(rows) || rows[index+1].key[0] != row.key[0] || len(shard.data) >= builtShardBytes {
			object := slices.Clone(compressor.compressShard(shard.data)) // The clone has no spare capacity.
			hash := sha256.Sum256(object)
			shards = append(shards, builtShard{&record.SnapshotShard{FirstKey: shard.firstKey, RowCount: shard.rowCount, Hash: hash[:], StoredSize: int64(len(object))}, object})
			shard = shardBuilder{data: shard.data[:0]}
		}
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.digest.add(sum)
	return shards
}

func (b *SnapshotBuilder) storeShards(ctx context.Context, shards []builtShard) error {
	b.mu.Lock()
	firstIndex := len(b.layer.Shards)
	for _, shard := range shards {
		b.layer.Shards = append(b.layer.Shards, shard.SnapshotShard)
	}
	b.mu.Unlock()
	return platform.ForEach(ctx, b.runtime, len(shards), uploadConcurrency, func(ctx context.Context, index int) error {
		_, err := b.store.Put(ctx, formatShardKey(b.layer, firstIndex+index), shards[index].object, objectstore.Condition{})
		return err
	})
}
