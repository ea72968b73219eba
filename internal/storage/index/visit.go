package index

import "sitefs/internal/storage/record"

// VisitFiles calls visit for each live entry of one state, whatever is applied meanwhile. visit must not use the index.
func (x *Index) VisitFiles(visit func(*record.Entry) error) error {
	return scanTable(x, tableChildren, func(pinned *view, key, row []byte) error {
		if parseSubdirectory(row) != 0 {
			return nil
		}
		entry, err := pinned.decodeEntry(parseNameKey(key), row)
		if err != nil {
			return err
		}
		return visit(entry)
	})
}
