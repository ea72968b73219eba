package index

import "sitefs/internal/storage/record"

// GetRevocations returns the access rights that namespace.Apply has kept under id, or nil.
func (x *Index) GetRevocations(id uint64) (*record.Metadata, error) {
	row, err := x.getFileRow(fileRowKey{tableRevocations, id})
	if row == nil || err != nil {
		return nil, err
	}
	return decodeMessage[record.Metadata](nil, row)
}

func (t *transaction) GetRevocations(id uint64) *record.Metadata {
	metadata, err := getMessage[record.Metadata](&t.rowReader, t.formatIDKey(tableRevocations, id))
	t.keepError(err)
	return metadata
}

func (t *transaction) PutRevocations(id uint64, metadata *record.Metadata) {
	t.setMessage(t.formatIDKey(tableRevocations, id), metadata)
}
