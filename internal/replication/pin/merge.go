package pin

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/replication/replica"
	"sitefs/internal/storage/record"
)

// The local state dates the last addition or removal of each pin, so that the members of a pair can merge their pins.

const (
	// changeTable starts a key, which goes on with the directory ID and the folded name. The value is the
	// big-endian time, followed by the framed record.Pin unless it was removed.
	changeTable = "q"
	timeBytes   = 8
	keyIDEnd    = len(changeTable) + 8
)

func makeChangeKey(key namespace.Key) []byte {
	return append(binary.BigEndian.AppendUint64([]byte(changeTable), key.DirectoryID), key.Name...)
}

// writeChangeTime dates the addition of pin, or the removal of the pin at key if pin is nil.
func (p *Set) writeChangeTime(transaction *replica.Transaction, key namespace.Key, pin *record.Pin) {
	value := binary.BigEndian.AppendUint64(nil, uint64(p.config.Runtime.Now().UnixNano()))
	if pin != nil {
		value = append(value, record.Encode(pin)...)
	}
	transaction.PutLocal(makeChangeKey(key), value)
}

// ExportChanges passes the argument of MergeChanges to send.
func (p *Set) ExportChanges(send func([]byte) error) error {
	var rows []*record.LocalWrite
	err := p.config.Replica.Read(func(view *replica.View) error {
		return view.ScanLocal([]byte(changeTable), func(key, value []byte) bool {
			rows = append(rows, &record.LocalWrite{Key: slices.Clone(key), Value: slices.Clone(value)})
			return true
		})
	})
	if err != nil {
		return err
	}
	for _, pin := range sortPins(p.getPins()) { // Earlier releases did not date their pins.
		key := makeChangeKey(getKey(pin))
		if !slices.ContainsFunc(rows, func(row *record.LocalWrite) bool { return bytes.Equal(row.Key, key) }) {
			rows = append(rows, &record.LocalWrite{Key: key, Value: append(make([]byte, timeBytes), record.Encode(pin)...)})
		}
	}
	return send(replica.EncodeLocalRows(rows))
}

// MergeChanges durably applies those changes of the peer that are later than this gateway's.
func (p *Set) MergeChanges(ctx context.Context, encoded []byte) error {
	rows, err := replica.DecodeLocalRows(encoded)
	if err != nil || len(rows) == 0 {
		return err
	}
	return p.changePins(ctx, func(transaction *replica.Transaction, pins []*record.Pin) ([]*record.Pin, error) {
		for _, row := range rows {
			if len(row.Key) < keyIDEnd || len(row.Value) < timeBytes {
				return nil, fmt.Errorf("%w: the change of pin %x is truncated", record.ErrCorrupt, row.Key)
			}
			key := namespace.Key{DirectoryID: transaction.ResolveDirectoryID(binary.BigEndian.Uint64(row.Key[len(changeTable):])), Name: string(row.Key[keyIDEnd:])}
			if own, err := transaction.GetLocal(makeChangeKey(key)); err != nil {
				return nil, err
			} else if bytes.Compare(own, row.Value) >= 0 {
				continue
			}
			transaction.PutLocal(makeChangeKey(key), row.Value)
			if pins = slices.DeleteFunc(pins, func(pin *record.Pin) bool { return getKey(pin) == key }); len(row.Value) > timeBytes {
				pins = append(pins, &record.Pin{})
				if err := record.Decode(row.Value[timeBytes:], pins[len(pins)-1]); err != nil {
					return nil, err
				}
			}
		}
		return pins, nil
	})
}
