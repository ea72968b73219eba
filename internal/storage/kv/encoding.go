package kv

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
)

// Encode returns each write as its kind (0 set, 1 delete, 2 delete a range), followed by its key and its value,
// or the range's end, each with its length as a varint.
func (b *Batch) Encode() []byte {
	var encoded []byte
	_ = b.visitOperations(func(kind operationKind, key, value []byte) error {
		encoded = protowire.AppendBytes(protowire.AppendBytes(append(encoded, byte(kind)), key), value)
		return nil
	})
	return encoded
}

// Decode adds the writes of an encoded batch.
func (b *Batch) Decode(encoded []byte) error {
	for len(encoded) > 0 {
		kind := operationKind(encoded[0])
		key, keyBytes := protowire.ConsumeBytes(encoded[1:])
		value, valueBytes := protowire.ConsumeBytes(encoded[1+max(0, keyBytes):])
		if kind > operationDeleteRange || keyBytes < 0 || valueBytes < 0 {
			return fmt.Errorf("write %d of an encoded batch is invalid", b.Len())
		}
		b.add(kind, key, value)
		encoded = encoded[1+keyBytes+valueBytes:]
	}
	return nil
}
