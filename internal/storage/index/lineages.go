package index

import "sitefs/internal/storage/record"

// GetLineage returns the lineage of the document id, or nil.
func (x *Index) GetLineage(id uint64) (*record.Lineage, error) {
	row, err := x.getFileRow(fileRowKey{tableLineages, id})
	if row == nil || err != nil {
		return nil, err
	}
	return decodeMessage[record.Lineage](nil, row)
}

func (t *transaction) GetLineage(id uint64) *record.Lineage {
	lineage, err := getMessage[record.Lineage](&t.rowReader, t.formatIDKey(tableLineages, id))
	t.keepError(err)
	return lineage
}

func (t *transaction) PutLineage(id uint64, lineage *record.Lineage) {
	t.setMessage(t.formatIDKey(tableLineages, id), lineage)
}
