package site

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
)

// importedBatchKeyPrefix and the object key of a batch of load records give the local key of its imported ETag.
const importedBatchKeyPrefix = "\x00imported-batch/"

// importedBatches implements loads.ImportedBatches in the local state, which also holds the imported records.
// It ignores errors, since they only repeat an import.
type importedBatches struct{ replica *replica.Replica }

// GetETag implements loads.ImportedBatches.
func (b importedBatches) GetETag(key string) (etag string) {
	localKey := []byte(importedBatchKeyPrefix + key)
	b.replica.PreloadLocal(localKey)
	_ = b.replica.Read(func(view *replica.View) error {
		value, err := view.GetLocal(localKey)
		etag = string(value)
		return err
	})
	return etag
}

// SetETag implements loads.ImportedBatches.
func (b importedBatches) SetETag(key, etag string) {
	_ = b.replica.Update(namespace.RootID, func(transaction *replica.Transaction) error {
		transaction.PutLocal([]byte(importedBatchKeyPrefix+key), []byte(etag))
		return nil
	})
}
