package index

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

// Each conflict copy of a document is a member of its lineage, which every outcome and every listed pending name reads.
// So those paths do not decode the members. They are the first fields of a row.

// lineageMemberTag starts each element of Lineage.members.
const lineageMemberTag = 1<<3 | byte(protowire.BytesType)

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

// findLineageMember returns the offset in row of the encoded field member, or else of the end of the members.
func findLineageMember(row, member []byte) (offset int, isFound bool) {
	for offset < len(row) && row[offset] == lineageMemberTag {
		_, length := protowire.ConsumeBytes(row[offset+1:])
		if length < 0 { // Decoding the rest reports that.
			break
		}
		if bytes.Equal(row[offset:offset+1+length], member) {
			return offset, true
		}
		offset += 1 + length
	}
	return offset, false
}

func decodeLineageRevocations(row []byte) (*record.Lineage, error) {
	offset, _ := findLineageMember(row, nil)
	if offset == len(row) {
		return nil, nil
	}
	return decodeMessage[record.Lineage](nil, row[offset:])
}

// GetLineageRevocations is GetLineage without the members. It returns nil if there are no revocations.
func (x *Index) GetLineageRevocations(id uint64) (*record.Lineage, error) {
	row, err := x.getFileRow(fileRowKey{tableLineages, id})
	if err != nil {
		return nil, err
	}
	return decodeLineageRevocations(row)
}

func (t *transaction) GetLineageRevocations(id uint64) *record.Lineage {
	row, err := t.getRow(t.formatIDKey(tableLineages, id))
	t.keepError(err)
	lineage, err := decodeLineageRevocations(row)
	t.keepError(err)
	return lineage
}

func (t *transaction) SetLineageMember(id uint64, name namespace.Key, isMember bool) {
	key := t.formatIDKey(tableLineages, id)
	row, err := t.getRow(key)
	t.keepError(err)
	member, err := proto.Marshal(&record.Lineage{Members: []*record.FileName{{DirectoryId: name.DirectoryID, Name: name.Name}}})
	t.keepError(err)
	switch offset, isFound := findLineageMember(row, member); {
	case isFound == isMember:
	case isMember:
		t.setRow(key, slices.Concat(row[:offset], member, row[offset:]))
	case len(row) == len(member):
		t.setRow(key, nil)
	default:
		t.setRow(key, slices.Concat(row[:offset], row[offset+len(member):]))
	}
}
