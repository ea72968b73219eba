package index

import (
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// GetDamageReportID returns the ID that every site gives to the report of located content that is damaged.
func GetDamageReportID(content *record.Content) uint64 {
	return record.HashHold(content.GetLocation().GetKey(), string(content.GetHash()))
}

// HasDamageReport reports whether the content of entry has an open report.
func (x *Index) HasDamageReport(entry *record.Entry) (bool, error) {
	return readPublished(x, func(v *view) (bool, error) {
		row, err := v.getRow(v.formatIDKey(tableReports, GetDamageReportID(namespace.LocateVersion(entry).GetContent())))
		return row != nil, err
	})
}

// GetReport returns the open report with id, or nil.
func (x *Index) GetReport(id uint64) (*record.Report, error) {
	return readPublished(x, func(v *view) (*record.Report, error) {
		key := v.formatIDKey(tableReports, id)
		row, err := v.getRow(key)
		if row == nil {
			return nil, err
		}
		return decodeMessage[record.Report](key, row)
	})
}
