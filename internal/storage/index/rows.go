package index

import (
	"fmt"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// rowReader decodes the shared rows of one state.
type rowReader struct {
	slot
	getRow func(key []byte) ([]byte, error)
	// descriptors is shared by all states of a slot, because a descriptor ID never changes.
	descriptors *kv.Cache[uint64, []byte]
}

func (r *rowReader) getDescriptor(id uint64) ([]byte, error) {
	if id == 0 {
		return nil, nil
	}
	if descriptor, _ := r.descriptors.Get(id); descriptor != nil {
		return descriptor, nil
	}
	descriptor, err := r.getRow(r.formatIDKey(tableDescriptors, id))
	if err != nil {
		return nil, err
	}
	if descriptor == nil {
		return nil, fmt.Errorf("%w: index has no security descriptor %d", record.ErrCorrupt, id)
	}
	descriptor = descriptor[:len(descriptor):len(descriptor)]
	r.descriptors.Set(id, descriptor, len(descriptor))
	return descriptor, nil
}

// nameRows is what the children and tombstones tables hold for one name. It may be in neither.
type nameRows struct {
	entry          *record.Entry
	subdirectoryID uint64
	// sizeBytes is the approximate memory use.
	sizeBytes int
}

func (r *rowReader) getName(key namespace.Key) (name nameRows, err error) {
	row, err := r.getRow(r.formatNameKey(tableChildren, key))
	if name.subdirectoryID = parseSubdirectory(row); err == nil && (row == nil || name.subdirectoryID != 0) {
		row, err = r.getRow(r.formatNameKey(tableTombstones, key))
	}
	if name.sizeBytes = len(key.Name) + len(row); row == nil || err != nil {
		return name, err
	}
	const entryOverheadBytes = 800
	name.entry, err = r.decodeEntry(key, row)
	name.sizeBytes += entryOverheadBytes
	return name, err
}

func (r *rowReader) getEntry(key namespace.Key) (*record.Entry, error) {
	name, err := r.getName(key)
	return name.entry, err
}

func (r *rowReader) decodeEntry(key namespace.Key, row []byte) (*record.Entry, error) {
	decoder := decoder{parser{data: row}, r}
	entry := decoder.readEntry(key)
	if decoder.err != nil {
		return nil, fmt.Errorf("decode entry %q in directory %x: %w", key.Name, key.DirectoryID, decoder.err)
	}
	return entry, nil
}

func (r *rowReader) getDirectory(id uint64) (*record.Directory, error) {
	row, err := r.getRow(r.formatIDKey(tableDirectories, id))
	if err != nil || row == nil && id != namespace.RootID {
		return nil, err
	}
	if row == nil {
		return namespace.NewRoot(), nil
	}
	return r.decodeDirectory(id, row)
}

func (r *rowReader) decodeDirectory(id uint64, row []byte) (*record.Directory, error) {
	decoder := decoder{parser{data: row}, r}
	directory := decoder.readDirectory(id)
	if decoder.err != nil {
		return nil, fmt.Errorf("decode directory %x: %w", id, decoder.err)
	}
	return directory, nil
}

// getNumber reads a row that holds one varint, and returns 0 if it is absent.
func (r *rowReader) getNumber(key []byte) (uint64, error) {
	row, err := r.getRow(key)
	if row == nil || err != nil {
		return 0, err
	}
	parser := parser{data: row}
	number := parser.readUvarint()
	return number, parser.err
}
