package index

import (
	"errors"
	"fmt"

	"sitefs/internal/storage/kv"
)

// scanRows visits the rows from start to the end of prefix, until visit fails or returns errStopScan.
func (v *view) scanRows(prefix, start []byte, visit func(key, row []byte) error) (err error) {
	scanErr := v.snapshot.Scan(start, kv.PrefixEnd(prefix), func(key, row []byte) bool {
		err = visit(key, row)
		return err == nil
	})
	if errors.Is(err, errStopScan) {
		return scanErr
	}
	return errors.Join(err, scanErr)
}

var errStopScan = errors.New("scan is complete")

// listRows decodes at most limit rows from start to the end of prefix.
func listRows[T any](v *view, prefix, start []byte, limit int, decode func(key, row []byte) (T, error)) (items []T, err error) {
	err = v.scanRows(prefix, start, func(key, row []byte) error {
		item, err := decode(key, row)
		if items = append(items, item); err == nil && len(items) >= limit {
			return errStopScan
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return items, nil
}

// scanTable visits a whole table of the published state.
func scanTable(x *Index, table byte, visit func(pinned *view, key, row []byte) error) error {
	err := x.visitPublished(func(pinned *view) error {
		prefix := pinned.formatTableKey(table)
		return pinned.scanRows(prefix, prefix, func(key, row []byte) error { return visit(pinned, key, row) })
	})
	if err != nil {
		return fmt.Errorf("list index table %q: %w", table, err)
	}
	return nil
}

func listTable[T any](x *Index, table byte, decode func(pinned *view, key, row []byte) (T, error)) (items []T, err error) {
	err = scanTable(x, table, func(pinned *view, key, row []byte) error {
		item, err := decode(pinned, key, row)
		items = append(items, item)
		return err
	})
	if err != nil {
		return nil, err
	}
	return items, nil
}

func listMessages[T any, P messagePointer[T]](x *Index, table byte) ([]P, error) {
	return listTable(x, table, func(_ *view, key, row []byte) (P, error) { return decodeMessage[T, P](key, row) })
}
