package index

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

const (
	// maxLayerLogBytes bounds the logged keys of an incremental layer, and so the number of passes
	// over them. It allows about 4 million saves. More changes make a full snapshot.
	maxLayerLogBytes = 512 << 20
	// keyOverheadBytes is a string's header and the spare capacity of its allocation and its slice.
	keyOverheadBytes = 32
)

// GetDigestAt returns the digest that the index had at position, or nil if it is not known: the
// change log reaches back only to the last snapshot.
func (x *Index) GetDigestAt(position uint64) ([]byte, error) {
	return readLoggedDigest(x.config.KV, position)
}

func readLoggedDigest(reader kv.Reader, position uint64) ([]byte, error) {
	row, err := reader.Get(formatChangeLogKey(position))
	return row[:min(len(row), digestBytes)], err
}

// PruneChangeLog frees the change log before position, which must be that of a stored snapshot.
func (x *Index) PruneChangeLog(position uint64) error {
	var writes kv.Batch
	start, end := formatChangeLogKey(0), formatChangeLogKey(position)
	err := x.config.KV.Scan(start, end, func(_, _ []byte) bool {
		writes.DeleteRange(start, end)
		return false
	})
	if err != nil || writes.Len() == 0 {
		return err
	}
	return x.config.KV.Write(&writes)
}

// hasChangeLogSince reports whether the log reaches back to base and is small enough for a layer.
func hasChangeLogSince(reader kv.Reader, base *record.Checkpoint) (bool, error) {
	digest, err := readLoggedDigest(reader, base.GetPosition())
	if digest == nil || err != nil {
		return false, err
	}
	if !bytes.Equal(digest, base.Digest) {
		return false, fmt.Errorf("%w: at position %d the digest is %x and that of the snapshot %x", ErrDiverged, base.Position, digest, base.Digest)
	}
	sizeBytes := 0
	err = scanChangeLog(reader, base.Position, func(key []byte) bool {
		sizeBytes += len(key)
		return sizeBytes <= maxLayerLogBytes
	})
	if errors.Is(err, record.ErrCorrupt) {
		return false, nil // A full snapshot does not need the log.
	}
	return sizeBytes <= maxLayerLogBytes, err
}

// scanChangeLog visits the key of every row change after position, until visit returns false.
func scanChangeLog(reader kv.Reader, position uint64, visit func(key []byte) bool) error {
	var parser parser
	err := reader.Scan(formatChangeLogKey(position+1), []byte{changeLogPrefix + 1}, func(_, row []byte) bool {
		parser.data = row
		for parser.readRaw(digestBytes); len(parser.data) > 0; {
			if !visit(parser.readRaw(parser.readUvarint())) {
				return false
			}
		}
		return parser.err == nil
	})
	return cmp.Or(err, parser.err)
}

// listChangedKeys returns, sorted, the lowest keys above startAfter whose rows changed after position.
// It holds about maxBytes at most. hasMore means that higher keys may have been left out.
func listChangedKeys(reader kv.Reader, position uint64, startAfter string, maxBytes int) (keys []string, hasMore bool, err error) {
	var sizeBytes int
	var lastKey string // The highest key that is kept, once hasMore is set.
	err = scanChangeLog(reader, position, func(key []byte) bool {
		if string(key) <= startAfter || hasMore && string(key) > lastKey {
			return true
		}
		if keys, sizeBytes = append(keys, string(key)), sizeBytes+len(key)+keyOverheadBytes; sizeBytes <= maxBytes {
			return true
		}
		slices.Sort(keys)
		keys, sizeBytes = slices.Compact(keys), 0
		for index, key := range keys {
			if sizeBytes += len(key) + keyOverheadBytes; sizeBytes > maxBytes/2 {
				keys, lastKey, hasMore = slices.Delete(keys, index+1, len(keys)), key, true
				break
			}
		}
		return true
	})
	slices.Sort(keys)
	return slices.Compact(keys), hasMore, err
}
