// Package index keeps the shared namespace on disk, and writes and loads its snapshots.
//
// Reads are concurrent, do not block, and see the last published state. One caller at a time
// prepares an Update, which is durable but invisible, and publishes it before preparing the next.
package index

import (
	"cmp"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/record"
)

// Config holds the dependencies of an Index.
type Config struct {
	Runtime platform.Runtime
	// KV belongs to the index alone. The caller closes it after the index.
	KV kv.Store
	// Store is the bucket under the sitefs prefix. Only snapshots use it.
	Store  objectstore.Store
	Logger *slog.Logger
	// ShardBytes is the uncompressed size of a snapshot shard. The default is 4 MiB.
	ShardBytes int
	// DisableSnapshotPacing writes snapshots three times as fast, but slows the lookups of the same process.
	// Set it in a program that serves no clients. See journal/snapshots.md.
	DisableSnapshotPacing bool
	// DerivesDirectoryTimes enables GetDirectoryTimes, which only a gateway needs. It adds a pass over each loaded snapshot.
	DerivesDirectoryTimes bool
	// Replicate, which may be nil, is told of each update, which is prepared once wait has returned. A snapshot has no batches.
	Replicate func(position uint64, batches []*record.Batch, lastHash []byte) (wait func() error)

	minParentReadCount int // Tests lower it.
}

// Index is the namespace at one feed position.
type Index struct {
	config Config
	// prepareErr is the error of a failed write, after which the index must be opened again.
	prepareErr error
	upgrade    timesUpgrade

	// mu orders the changes of published with new references to its snapshot. No I/O happens under it.
	mu        sync.RWMutex
	published atomic.Pointer[view]
	// readersMu is held shared by the calls of visitPublished, which only Close waits for.
	readersMu sync.RWMutex
}

// Open opens the index in config.KV. An empty store is the empty namespace at position 0.
func Open(config Config) (*Index, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.ShardBytes = cmp.Or(config.ShardBytes, 4<<20)
	config.minParentReadCount = cmp.Or(config.minParentReadCount, minParentReadCount)
	if config.Replicate == nil {
		config.Replicate = func(uint64, []*record.Batch, []byte) func() error { return func() error { return nil } }
	}
	checkpoint, slot, err := readState(config.KV)
	if err != nil {
		return nil, err
	}
	intents, err := readIntentRows(config.KV, slot)
	if err != nil {
		return nil, err
	}
	x := &Index{config: config}
	if err := x.openTimesUpgrade(checkpoint.Position); err != nil {
		return nil, err
	}
	opened := newEmptyView(slot).derive(config.KV.NewSnapshot(), checkpoint)
	opened.applyIntents(intents)
	x.published.Store(opened)
	return x, nil
}

func readState(reader kv.Reader) (*record.Checkpoint, slot, error) {
	value, err := reader.Get([]byte(stateKey))
	if err == nil && value == nil {
		return &record.Checkpoint{RowFormat: namespace.FormatVersion1, Digest: make([]byte, digestBytes)}, firstSlot, nil
	}
	state := new(record.IndexState)
	if err == nil {
		err = record.Decode(value, state)
	}
	if err == nil {
		err = checkRowFormat(state.Checkpoint)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("read index state: %w", err)
	}
	return state.Checkpoint, firstSlot + slot(state.Slot&1), nil
}

func checkRowFormat(checkpoint *record.Checkpoint) error {
	if format := checkpoint.GetRowFormat(); format < namespace.FormatVersion1 || format > namespace.FormatVersion {
		return fmt.Errorf("%w: row format is %d, expected 1 to %d", record.ErrNewerFormat, format, namespace.FormatVersion)
	}
	return nil
}

// commit writes batch with the root record, and syncs.
func (x *Index) commit(batch *kv.Batch, checkpoint *record.Checkpoint, slot slot) error {
	batch.Set([]byte(stateKey), record.Encode(&record.IndexState{Checkpoint: checkpoint, Slot: uint32(slot - firstSlot)}))
	if x.prepareErr = x.config.KV.Write(batch); x.prepareErr == nil {
		x.prepareErr = x.config.KV.Sync()
	}
	return x.prepareErr
}

// Close releases the index. Later reads fail.
func (x *Index) Close() error {
	x.mu.Lock()
	last := x.published.Load()
	closed := newEmptyView(last.slot)
	closed.intents = nil
	closed.checkpoint = last.checkpoint
	x.published.Store(closed)
	x.mu.Unlock()
	x.readersMu.Lock()
	defer x.readersMu.Unlock()
	if last.snapshot == nil {
		return nil
	}
	return last.snapshot.Close()
}

// Checkpoint returns the published position, with its batch hash and digest.
func (x *Index) Checkpoint() *record.Checkpoint { return x.published.Load().checkpoint }

// Position returns the sequence of the last published batch.
func (x *Index) Position() uint64 { return x.Checkpoint().Position }

// FormatVersion returns the volume's format version at Position.
func (x *Index) FormatVersion() uint32 { return x.Checkpoint().RowFormat }

// BatchHash returns the hash of the batch at Position.
func (x *Index) BatchHash() []byte { return x.Checkpoint().BatchHash }

// Digest returns the digest of the state, which is equal at all sites at equal positions.
func (x *Index) Digest() []byte { return x.Checkpoint().Digest }

// GetDigest returns Position and Digest of one state.
func (x *Index) GetDigest() (sequence uint64, digest []byte) {
	checkpoint := x.Checkpoint()
	return checkpoint.Position, checkpoint.Digest
}

// Statistics describes an Index for the metrics.
type Statistics struct {
	Position uint64
	// RecordCount is the number of feed records up to Position.
	RecordCount uint64
	SizeBytes   int64
}

// Statistics returns the current figures.
func (x *Index) Statistics() Statistics {
	checkpoint := x.Checkpoint()
	return Statistics{Position: checkpoint.Position, RecordCount: checkpoint.RecordCount, SizeBytes: x.config.KV.SizeBytes()}
}
