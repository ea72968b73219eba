package index

import (
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
)

func (t *transaction) ListChildren(id, sequence uint64) (keys []namespace.Key) {
	prefix := t.formatIDKey(tableChildren, id)
	t.keepError(t.stored.Scan(prefix, kv.PrefixEnd(prefix), func(rowKey, row []byte) bool {
		key, isListed := parseNameKey(rowKey), true
		if isFileRow(row) {
			entrySequence, _, err := parseLastSave(key, row)
			t.keepError(err)
			isListed = entrySequence > sequence
		}
		if isListed {
			keys = append(keys, key)
		}
		return true
	}))
	for _, effect := range t.changedEntries {
		if effect.Key.DirectoryID == id {
			keys = append(keys, effect.Key)
		}
	}
	for _, effect := range t.changedDirectories {
		if effect.New.ParentId == id {
			keys = append(keys, namespace.GetDirectoryKey(effect.New))
		}
	}
	slices.SortFunc(keys, namespace.CompareKeys)
	return slices.Compact(keys)
}
