package blocklist

import (
	"errors"

	"sitefs/internal/storage/record"
)

// Merge adds the entries of encoded, another gateway's copy. A damaged copy counts as empty.
func (l *List) Merge(encoded []byte) error {
	entries, err := decodeEntries(encoded)
	if err != nil && !errors.Is(err, record.ErrCorrupt) {
		return err
	}
	_, err = l.addEntries(entries)
	return err
}
