package slab

import (
	"encoding/binary"

	"sitefs/internal/storage/cache/blockfile"
	"sitefs/internal/storage/kv"
)

// Every key of the index starts with 'C' and one of these bytes. Integers are big-endian.
const (
	tableState    = 's' // -> state, and one more byte if every file that the index names is synced
	tableLocation = 'k' // item key -> location
	tableMembers  = 'm' // file ID, offset -> keys of the items that were added at that offset
	tableQueue    = 'q' // queue, order -> file ID, size
	tablePin      = 'p' // name -> item keys
	tablePinCount = 'r' // item key -> number of pins
	tableReleased = 'u' // file ID -> 1, if an item of that file has lost its last pin since the last eviction
)

const formatVersion = 1

// queue is a first-in, first-out list of files.
type queue uint8

const (
	// queueProbation holds new items, so that a scan displaces only other items that were used once.
	queueProbation queue = iota
	// queueProtected holds items that were used again.
	queueProtected
	queuePinned
	queueCount
	// appenderSpeculative is an index of Store.appenders and no queue. Its files are in queueProbation.
	appenderSpeculative = queueCount
)

type state struct {
	FormatVersion, NextFileID, NextOrder uint64
	QueueBytes                           [queueCount]int64
}

// queuedFile is an element of a queue.
type queuedFile struct {
	queue         queue
	order, fileID uint64
	size          int64
}

// location says where an item is. It is reused if it was read well after time, in Unix seconds.
type location struct {
	fileID       uint64
	offset, time int64
	isReused     bool
	checksums    blockfile.Checksums
}

const locationHeaderBytes = 37

func makeKey(table byte, suffix []byte, numbers ...uint64) []byte {
	key := append(append(make([]byte, 0, 2+len(suffix)+8*len(numbers)), 'C', table), suffix...)
	return appendNumbers(key, numbers...)
}

func appendNumbers(buffer []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		buffer = binary.BigEndian.AppendUint64(buffer, number)
	}
	return buffer
}

func readNumber(buffer []byte, index int) uint64 { return binary.BigEndian.Uint64(buffer[8*index:]) }

func (f *queuedFile) getKey() []byte { return makeKey(tableQueue, []byte{byte(f.queue)}, f.order) }

func decodeQueuedFile(key, value []byte) queuedFile {
	return queuedFile{queue: queue(key[2]), order: readNumber(key[3:], 0), fileID: readNumber(value, 0), size: int64(readNumber(value, 1))}
}

func (l *location) encode() []byte {
	value := appendNumbers(make([]byte, 0, locationHeaderBytes+4*len(l.checksums.Full)),
		l.fileID, uint64(l.offset), uint64(l.time), uint64(l.checksums.Size))
	value = append(binary.BigEndian.AppendUint32(value, l.checksums.Tail), 0)
	if l.isReused {
		value[locationHeaderBytes-1] = 1
	}
	for _, checksum := range l.checksums.Full {
		value = binary.BigEndian.AppendUint32(value, checksum)
	}
	return value
}

// getLocation treats an unreadable index record as an absent item, which is then fetched again.
func (s *Store) getLocation(key Key) (found location, exists bool) {
	value, err := s.config.KV.Get(makeKey(tableLocation, key[:]))
	if err != nil || len(value) < locationHeaderBytes {
		return found, false
	}
	found = location{fileID: readNumber(value, 0), offset: int64(readNumber(value, 1)), time: int64(readNumber(value, 2)),
		isReused: value[locationHeaderBytes-1] == 1}
	found.checksums = blockfile.Checksums{Size: int64(readNumber(value, 3)), Tail: binary.BigEndian.Uint32(value[32:]),
		Full: make([]uint32, (len(value)-locationHeaderBytes)/4)}
	for index := range found.checksums.Full {
		found.checksums.Full[index] = binary.BigEndian.Uint32(value[locationHeaderBytes+4*index:])
	}
	return found, true
}

func (s *Store) scanPrefix(prefix []byte, visit func(key, value []byte) bool) error {
	return s.config.KV.Scan(prefix, kv.PrefixEnd(prefix), visit)
}

// SplitKeys reverses JoinKeys.
func SplitKeys(joined []byte) []Key {
	keys := make([]Key, len(joined)/len(Key{}))
	for index := range keys {
		copy(keys[index][:], joined[index*len(Key{}):])
	}
	return keys
}

// JoinKeys concatenates keys.
func JoinKeys(keys []Key) []byte {
	joined := make([]byte, 0, len(keys)*len(Key{}))
	for _, key := range keys {
		joined = append(joined, key[:]...)
	}
	return joined
}

// commit writes batch together with the state.
func (s *Store) commit(batch *kv.Batch) error {
	batch.Set(makeKey(tableState, nil), s.state.encode())
	s.hasUnsyncedCommits = true
	s.publishSizes()
	return s.config.KV.Write(batch)
}

func (s *state) encode() []byte {
	value := appendNumbers(nil, s.FormatVersion, s.NextFileID, s.NextOrder)
	for _, queueBytes := range s.QueueBytes {
		value = appendNumbers(value, uint64(queueBytes))
	}
	return value
}

func (s *Store) publishSizes() {
	s.usedBytes.Store(s.state.QueueBytes[queueProbation] + s.state.QueueBytes[queueProtected] + s.state.QueueBytes[queuePinned])
	s.pinnedBytes.Store(s.state.QueueBytes[queuePinned])
}

// enqueueFile appends a file to a queue.
func (s *Store) enqueueFile(batch *kv.Batch, target queue, fileID uint64, size int64) queuedFile {
	file := queuedFile{queue: target, order: s.state.NextOrder, fileID: fileID}
	s.state.NextOrder++
	s.growFile(batch, &file, size)
	return file
}

func (s *Store) growFile(batch *kv.Batch, file *queuedFile, addedBytes int64) {
	file.size += addedBytes
	s.state.QueueBytes[file.queue] += addedBytes
	batch.Set(file.getKey(), appendNumbers(nil, file.fileID, uint64(file.size)))
}

func (s *Store) dequeueFile(batch *kv.Batch, file queuedFile) {
	s.state.QueueBytes[file.queue] -= file.size
	s.removeSpeculativeFile(file)
	batch.Delete(file.getKey())
}
