package index

import "sitefs/internal/record"

// GetRevocations returns the access rights that namespace.Apply has kept under id, or nil.
func (x *Index) GetRevocations(id uint64) (*record.Metadata, error) {
	return readPublished(x, func(v *view) (*record.Metadata, error) { return v.getRevocations(id) })
}

func (r *rowReader) getRevocations(id uint64) (*record.Metadata, error) {
	return getMessage[record.Metadata](r, r.formatIDKey(tableRevocations, id))
}

func (t *transaction) GetRevocations(id uint64) *record.Metadata {
	metadata, err := t.getRevocations(id)
	t.keepError(err)
	return metadata
}

func (t *transaction) PutRevocations(id uint64, metadata *record.Metadata) {
	t.setMessage(t.formatIDKey(tableRevocations, id), metadata)
}
