package index

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"sitefs/internal/filesystem/namespace"
)

// rowPairVisitor receives a key, with the slot byte of either index, and its rows in two indexes. An absent row is nil.
type rowPairVisitor func(key, row, otherRow []byte) error

// joinTable visits the keys of table in the published states of x and other. It reads each in order, with constant memory.
func joinTable(ctx context.Context, x, other *Index, table byte, visit rowPairVisitor) error {
	var otherErr error
	next, stop := iter.Pull2(func(yield func(key, row []byte) bool) {
		otherErr = scanTable(other, table, func(_ *view, key, row []byte) error {
			if !yield(key, row) {
				return errStopScan
			}
			return nil
		})
	})
	defer stop()
	otherKey, otherRow, hasOther := next()
	visitOtherBefore := func(key []byte) (err error) {
		for ; err == nil && hasOther && (key == nil || bytes.Compare(otherKey[1:], key[1:]) < 0); otherKey, otherRow, hasOther = next() {
			err = visit(otherKey, nil, otherRow)
		}
		return errors.Join(err, otherErr, ctx.Err())
	}
	err := scanTable(x, table, func(_ *view, key, row []byte) error {
		if err := visitOtherBefore(key); err != nil {
			return err
		}
		if !hasOther || !bytes.Equal(otherKey[1:], key[1:]) {
			return visit(key, row, nil)
		}
		err := visit(key, row, otherRow)
		otherKey, otherRow, hasOther = next()
		return err
	})
	if err != nil {
		return err
	}
	return visitOtherBefore(nil)
}

// joinFiles is joinTable for the live files, then the tombstones. A subdirectory counts as absent. onRow is called for each key.
func joinFiles(ctx context.Context, x, other *Index, onRow func(), visit rowPairVisitor) error {
	omitSubdirectory := func(row []byte) []byte {
		if parseSubdirectory(row) != 0 {
			return nil
		}
		return row
	}
	for _, table := range []byte{tableChildren, tableTombstones} {
		err := joinTable(ctx, x, other, table, func(key, row, otherRow []byte) error {
			onRow()
			return visit(key, omitSubdirectory(row), omitSubdirectory(otherRow))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// FindCommonSequence returns the highest sequence of an entry that is equal in x and other. Their feeds agree at least up to it.
func (x *Index) FindCommonSequence(ctx context.Context, other *Index, onRow func()) (commonSequence uint64, err error) {
	err = joinFiles(ctx, x, other, onRow, func(key, row, otherRow []byte) error {
		if row == nil || !bytes.Equal(row, otherRow) {
			return nil
		}
		sequence, _, err := parseLastSave(parseNameKey(key), row)
		commonSequence = max(commonSequence, sequence)
		return err
	})
	return commonSequence, err
}

// VisitDifferentEntries calls visit once for each name that has an entry in x which other lacks, or only a live one in other.
func (x *Index) VisitDifferentEntries(ctx context.Context, other *Index, onRow func(), visit func(namespace.Key) error) error {
	return joinFiles(ctx, x, other, onRow, func(rowKey, row, otherRow []byte) error {
		if bytes.Equal(row, otherRow) || row == nil && rowKey[1] == tableTombstones {
			return nil
		}
		key := parseNameKey(rowKey)
		if row == nil {
			if entry, err := x.GetEntry(key); entry != nil || err != nil { // Its tombstone is visited later.
				return err
			}
		}
		return visit(key)
	})
}

// VisitDifferentDirectories calls visit for each live or removed directory of x that differs in other.
func (x *Index) VisitDifferentDirectories(ctx context.Context, other *Index, visit func(id uint64) error) error {
	return joinTable(ctx, x, other, tableDirectories, func(key, row, otherRow []byte) error {
		if row == nil || bytes.Equal(row, otherRow) {
			return nil
		}
		return visit(parseNameKey(key).DirectoryID)
	})
}

// HasOperationID reports whether the directory move or removal with id has applied.
func (x *Index) HasOperationID(id uint64) (bool, error) {
	return readPublished(x, func(v *view) (bool, error) {
		row, err := v.getRow(v.formatIDKey(tableOperations, id))
		return row != nil, err
	})
}
