package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Options configures OpenPebble.
type Options struct {
	// CacheBytes bounds the block cache and the write buffers together. The default is 64 MiB.
	CacheBytes int64
	Logger     *slog.Logger
	// OnDamage, which may be nil and must not block, is called when a read or a compaction meets damage.
	OnDamage func(error)
	// SpaceGuard may be nil.
	SpaceGuard *SpaceGuard
}

// Pebble is a Store in a directory.
type Pebble struct {
	pebbleReader
	database           *pebble.DB
	options            *pebble.Options
	temporaryDirectory string
	temporaryCount     atomic.Uint64
}

// OpenPebble opens or creates the store in the directory path.
func OpenPebble(path string, options Options) (*Pebble, error) {
	cacheBytes := cmp.Or(options.CacheBytes, 64<<20)
	cache := newBlockCache(cacheBytes)
	defer cache.Unref()
	pebbleOptions := &pebble.Options{
		Cache:                       cache,
		MemTableSize:                uint64(min(max(cacheBytes/8, 1<<20), 32<<20)),
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       2,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               256 << 20,
		MaxOpenFiles:                4000,
		FormatMajorVersion:          pebble.FormatWALSyncChunks,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
		Logger:                      pebbleLogger{cmp.Or(options.Logger, slog.New(slog.DiscardHandler))},
	}
	pebbleOptions.TargetFileSizes[0] = 8 << 20
	pebbleOptions.Levels[0] = pebble.LevelOptions{BlockSize: 8 << 10, IndexBlockSize: 64 << 10, FilterPolicy: bloom.FilterPolicy(10)}
	pebbleOptions.EventListener = &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) { // The default panics.
		if options.OnDamage != nil {
			options.OnDamage(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
		}
	}}
	if guard, key := options.SpaceGuard, new(byte); guard != nil {
		pebbleOptions.FS = guardedFS{vfs.Default, guard}
		pebbleOptions.EventListener.WriteStallBegin = func(pebble.WriteStallBeginInfo) { guard.beginStall(key, false) }
		pebbleOptions.EventListener.WriteStallEnd = func() { guard.endStall(key) }
	}
	pebbleOptions.EnsureDefaults()
	database, err := openVerified(path, pebbleOptions)
	if err != nil {
		return nil, fmt.Errorf("open key-value store %q: %w", path, err)
	}
	temporaryDirectory := filepath.Join(path, "ingest")
	if err := errors.Join(os.RemoveAll(temporaryDirectory), os.Mkdir(temporaryDirectory, 0o700)); err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &Pebble{pebbleReader: pebbleReader{database}, database: database, options: pebbleOptions, temporaryDirectory: temporaryDirectory}, nil
}

// newBlockCache returns a cache with four shards per processor. Pebble would use four in all if that
// made them smaller than 4 MiB, and one eviction can traverse a whole shard, which takes milliseconds.
// So the cache is created larger and the excess is reserved. See journal/index-encoding.md.
func newBlockCache(sizeBytes int64) *pebble.Cache {
	const pebbleMinShardBytes, minShardBytes = 4 << 20, 1 << 20
	shardCount := 4 * int64(runtime.GOMAXPROCS(0))
	if sizeBytes >= shardCount*pebbleMinShardBytes || sizeBytes < shardCount*minShardBytes {
		return pebble.NewCache(sizeBytes)
	}
	cache := pebble.NewCache(shardCount * pebbleMinShardBytes)
	cache.Reserve(int(shardCount*pebbleMinShardBytes - sizeBytes))
	return cache
}

// Write implements Store.
func (p *Pebble) Write(batch *Batch) error {
	pebbleBatch := p.database.NewBatchWithSize(len(batch.data) + 8*batch.Len() + 16)
	defer pebbleBatch.Close()
	err := batch.visitOperations(func(kind operationKind, key, value []byte) error {
		switch kind {
		case operationDelete:
			return pebbleBatch.Delete(key, nil)
		case operationDeleteRange:
			return pebbleBatch.DeleteRange(key, value, nil)
		default:
			return pebbleBatch.Set(key, value, nil)
		}
	})
	if err != nil {
		return err
	}
	return pebbleBatch.Commit(pebble.NoSync)
}

// formatTemporaryPath returns a new path, which the next OpenPebble removes.
func (p *Pebble) formatTemporaryPath() string {
	return filepath.Join(p.temporaryDirectory, strconv.FormatUint(p.temporaryCount.Add(1), 10))
}

// Ingest implements Store. It writes batch as one table, which bypasses the log and compactions.
func (p *Pebble) Ingest(batch *Batch) error {
	path := p.formatTemporaryPath()
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer os.Remove(path)
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), p.options.MakeWriterOptions(0, p.database.TableFormat()))
	err = batch.visitOperations(func(kind operationKind, key, value []byte) error {
		switch kind {
		case operationSet:
			return writer.Set(key, value)
		case operationDelete:
			return writer.Delete(key)
		default:
			return errors.New("ingested batch must not delete a range")
		}
	})
	// An ingested table is durable at once, so earlier writes must become durable first.
	if err := errors.Join(err, writer.Close(), p.Sync()); err != nil {
		return fmt.Errorf("write table %q: %w", path, err)
	}
	return p.database.Ingest(context.Background(), []string{path})
}

// checkpoint is a read-only database made of hard links to the tables of another.
type checkpoint struct {
	pebbleReader
	path string
}

func (p *Pebble) openCheckpoint() (Snapshot, error) {
	path, options := p.formatTemporaryPath(), p.options.Clone()
	options.ReadOnly, options.Cache, options.CacheSize, options.MaxOpenFiles = true, nil, 32<<20, 100
	var database *pebble.DB
	err := p.database.Flush() // The checkpoint would otherwise load the write buffers again.
	if err == nil {
		err = p.database.Checkpoint(path, pebble.WithFlushedWAL())
	}
	if err == nil {
		database, err = pebble.Open(path, options)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open checkpoint %q: %w", path, err), os.RemoveAll(path))
	}
	return checkpoint{pebbleReader{database}, path}, nil
}

func (c checkpoint) Close() error { return errors.Join(c.reader.Close(), os.RemoveAll(c.path)) }

func (r pebbleReader) seekKeys(keys [][]byte) ([][]byte, error) {
	// Many keys are absent. Without the filters of the lowest level, each would cost a data block read.
	iterator, err := r.reader.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	values := make([][]byte, len(keys))
	for index, key := range keys {
		// The prefix of a key is the whole key, so this seek uses the Bloom filters.
		if iterator.SeekPrefixGE(key) {
			values[index] = append([]byte{}, iterator.Value()...)
		}
		if iterator.Error() != nil {
			break // Close returns the error.
		}
	}
	return values, iterator.Close()
}

// Sync implements Store.
func (p *Pebble) Sync() error { return p.database.LogData(nil, pebble.Sync) }

// NewSnapshot implements Store.
func (p *Pebble) NewSnapshot() Snapshot { return pebbleReader{p.database.NewSnapshot()} }

// SizeBytes implements Store.
func (p *Pebble) SizeBytes() int64 { return int64(p.database.Metrics().DiskSpaceUsage()) }

type pebbleReader struct{ reader pebble.Reader }

func (r pebbleReader) Get(key []byte) ([]byte, error) {
	value, closer, err := r.reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

func (r pebbleReader) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	if len(start) == 0 { // Pebble's checks under the race detector panic on an empty bound.
		start = nil
	}
	iterator, err := r.reader.NewIter(&pebble.IterOptions{LowerBound: start, UpperBound: end})
	if err != nil {
		return err
	}
	for isValid := iterator.First(); isValid; isValid = iterator.Next() {
		value, err := iterator.ValueAndErr()
		if err != nil || !visit(iterator.Key(), value) {
			break // Close returns the error.
		}
	}
	return iterator.Close()
}

func (r pebbleReader) Close() error { return r.reader.Close() }

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, arguments ...any) {
	l.logger.Debug("key-value store", "detail", fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("key-value store", "error", fmt.Sprintf(format, arguments...))
}

// Fatalf must not return: Pebble calls it when continuing could lose data.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.Errorf(format, arguments...)
	panic(fmt.Sprintf(format, arguments...))
}
