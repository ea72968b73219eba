package index

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// GetCollection returns the last garbage collection that was started, or nil.
func (x *Index) GetCollection() (*record.Collection, error) {
	return readPublished(x, func(v *view) (*record.Collection, error) {
		return getMessage[record.Collection](&v.rowReader, v.formatTableKey(tableCollection))
	})
}

func (t *transaction) GetCollection() *record.Collection {
	collection, err := getMessage[record.Collection](&t.rowReader, t.formatTableKey(tableCollection))
	t.keepError(err)
	return collection
}

func (t *transaction) PutCollection(collection *record.Collection) {
	t.setMessage(t.formatTableKey(tableCollection), collection)
}

func (t *transaction) DeleteTombstone(key namespace.Key) {
	name := t.loadName(key)
	t.replaceEntry(name, nil)
	t.writeRow(&name.tombstoneRow, rowValue{})
}
