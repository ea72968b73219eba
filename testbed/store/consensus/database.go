package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"google.golang.org/protobuf/proto"
)

// The log and the state share one database, so its write-ahead log orders them: applying needs no sync.
const (
	formatKey    = "f" // formatVersion.
	hardStateKey = "h" // raftpb.HardState.
	entryPrefix  = "l" // + big-endian index: raftpb.Entry. The first one only marks the start of the log.
	entryLimit   = "m"
	// StatePrefix starts every key of the state machine, which must be longer than the prefix.
	StatePrefix = "s"
	appliedKey  = StatePrefix // raftpb.Entry without data: the last applied entry.
	stateLimit  = "t"

	formatVersion = "1"
)

// Database is a node's log and state.
type Database struct {
	*pebble.DB
	options      *pebble.Options
	snapshotPath string
}

// sparseFileSystem does not preallocate. On tmpfs, that stops all writes while it clears each new log's 70 MiB.
type sparseFileSystem struct{ vfs.FS }

type sparseFile struct{ vfs.File }

func (s sparseFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	return sparseFile{file}, nil
}

func (sparseFile) Preallocate(_, _ int64) error { return nil }

// OpenDatabase opens or creates the database in directory.
func OpenDatabase(directory string, logger *slog.Logger) (*Database, error) {
	options := &pebble.Options{
		FS:                          sparseFileSystem{vfs.Default},
		FormatMajorVersion:          pebble.FormatColumnarBlocks,
		CacheSize:                   384 << 20, // Includes the memtables.
		MemTableSize:                16 << 20,  // Writes wait while one is allocated.
		MemTableStopWritesThreshold: 16,
		L0StopWritesThreshold:       100,
		LBaseMaxBytes:               1 << 30,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 3 },
		Logger:                      newLibraryLogger(logger),
	}
	options.EnsureDefaults()
	db, err := pebble.Open(filepath.Join(directory, "database"), options)
	if err != nil {
		return nil, fmt.Errorf("open the database in %q: %w", directory, err)
	}
	version, err := GetValue(db, []byte(formatKey))
	if err == nil && version == nil {
		err = initializeDatabase(db)
	} else if err == nil && string(version) != formatVersion {
		err = fmt.Errorf("the database in %q has format version %q, expected %q", directory, version, formatVersion)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return &Database{db, options, filepath.Join(directory, "snapshot.sst")}, nil
}

// initializeDatabase writes the state that all nodes start from: one applied entry of term 1.
func initializeDatabase(db *pebble.DB) error {
	batch := db.NewBatch()
	defer batch.Close()
	first := logPosition{Term: 1, Index: 1}.toEntry()
	return errors.Join(
		batch.Set([]byte(formatKey), []byte(formatVersion), nil),
		setMessage(batch, getEntryKey(1), first),
		setMessage(batch, []byte(appliedKey), first),
		batch.Commit(pebble.Sync),
	)
}

// GetValue returns a copy of the value of key, or nil if it does not exist.
func GetValue(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// ScanRange calls visit for each key in [start, limit). The slices are valid during the call.
func ScanRange(reader pebble.Reader, start, limit string, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: []byte(start), UpperBound: []byte(limit)})
	if err != nil {
		return err
	}
	for iterator.First(); err == nil && iterator.Valid(); iterator.Next() {
		err = visit(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

func getEntryKey(index uint64) []byte {
	return binary.BigEndian.AppendUint64([]byte(entryPrefix), index)
}

func getMessage(reader pebble.Reader, key string, message proto.Message) error {
	value, err := GetValue(reader, []byte(key))
	return errors.Join(err, proto.Unmarshal(value, message))
}

func setMessage(batch *pebble.Batch, key []byte, message proto.Message) error {
	value, err := proto.Marshal(message)
	return errors.Join(err, batch.Set(key, value, nil))
}

// libraryLogger passes the warnings and errors of Raft and Pebble to slog.
type libraryLogger struct{ *raft.DefaultLogger }

func newLibraryLogger(logger *slog.Logger) libraryLogger {
	return libraryLogger{&raft.DefaultLogger{Logger: slog.NewLogLogger(logger.Handler(), slog.LevelWarn)}}
}

func (libraryLogger) Info(...any)          {}
func (libraryLogger) Infof(string, ...any) {}
