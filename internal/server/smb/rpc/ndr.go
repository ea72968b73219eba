package rpc

import (
	"strings"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/server/smb/wire"
)

// decoder reads NDR 2.0 (C706 14). After a failure it returns zero values.
type decoder struct {
	data      []byte
	offset    int
	hasFailed bool
}

// readBytes returns the next size bytes at a multiple of four, or nil.
func (d *decoder) readBytes(size uint64) []byte {
	start := wire.Align(d.offset, 4)
	if d.hasFailed = d.hasFailed || uint64(start)+size > uint64(len(d.data)); d.hasFailed {
		return nil
	}
	d.offset = start + int(size)
	return d.data[start:d.offset]
}

func (d *decoder) readUint16() uint16 {
	if encoded := d.readBytes(2); encoded != nil {
		return wire.Uint16(encoded, 0)
	}
	return 0
}

func (d *decoder) readUint32() uint32 {
	if encoded := d.readBytes(4); encoded != nil {
		return wire.Uint32(encoded, 0)
	}
	return 0
}

// readCount reads an element count and fails if it exceeds limit.
func (d *decoder) readCount(limit uint32) int {
	count := d.readUint32()
	if d.hasFailed = d.hasFailed || count > limit; d.hasFailed {
		return 0
	}
	return int(count)
}

// readString reads a conformant varying UTF-16 array and drops its terminator.
func (d *decoder) readString() string {
	d.readBytes(8) // Maximum count and offset.
	text, ok := wire.DecodeUTF16(d.readBytes(2 * uint64(d.readUint32())))
	d.hasFailed = d.hasFailed || !ok
	return strings.TrimSuffix(text, "\x00")
}

// skipOptionalString skips a top-level unique pointer to a string.
func (d *decoder) skipOptionalString() {
	if d.readUint32() != 0 {
		d.readString()
	}
}

func (d *decoder) readSID() security.SID {
	sid, ok := security.DecodeSID(d.readBytes(8 + 4*uint64(d.readUint32())))
	d.hasFailed = d.hasFailed || !ok
	return sid
}

// encoder writes NDR 2.0.
type encoder struct {
	data         []byte
	pointerCount uint32
	// deferred holds the referents of embedded pointers, which follow the structure that has them.
	deferred []func()
}

func (e *encoder) writeUint32(values ...uint32) {
	e.data = wire.AppendPadding(e.data, 4)
	for _, value := range values {
		e.data = wire.AppendUint32(e.data, value)
	}
}

func (e *encoder) writeZeroGUID() { e.writeUint32(0, 0, 0, 0) }

// writePointer writes an embedded pointer, and defers its referent.
func (e *encoder) writePointer(writeReferent func()) {
	e.pointerCount++
	e.writeUint32(0x20000 + 4*e.pointerCount)
	e.deferred = append(e.deferred, writeReferent)
}

// writeParameter writes a top-level parameter and then the referents of its pointers, depth first.
func (e *encoder) writeParameter(write func()) {
	e.deferred = nil
	write()
	for _, writeReferent := range e.deferred {
		e.writeParameter(writeReferent)
	}
	e.deferred = nil
}

// writePointerParameter writes a top-level unique pointer with its referent.
func (e *encoder) writePointerParameter(writeReferent func()) {
	e.writeParameter(func() { e.writePointer(writeReferent) })
}

// writeArray writes a count and a pointer to a conformant array of that many elements.
func (e *encoder) writeArray(count int, writeElement func(index int)) {
	e.writeUint32(uint32(count))
	e.writePointer(func() {
		e.writeUint32(uint32(count))
		for index := range count {
			writeElement(index)
		}
	})
}

func (e *encoder) writeCharacters(encoded []byte) {
	e.writePointer(func() {
		e.writeUint32(uint32(len(encoded)/2), 0, uint32(len(encoded)/2))
		e.data = append(e.data, encoded...)
	})
}

// writeString writes a pointer to a terminated string.
func (e *encoder) writeString(text string) { e.writeCharacters(wire.AppendUTF16(nil, text+"\x00")) }

// writeCountedString writes an RPC_UNICODE_STRING.
func (e *encoder) writeCountedString(text string) {
	encoded := wire.AppendUTF16(nil, text)
	e.writeUint32(uint32(len(encoded))<<16 | uint32(len(encoded)))
	e.writeCharacters(encoded)
}

// writeSID writes a pointer to an RPC_SID, which is null for the absent SID.
func (e *encoder) writeSID(sid security.SID) {
	if sid == "" {
		e.writeUint32(0)
		return
	}
	e.writePointer(func() {
		e.writeUint32(uint32(sid[1]))
		e.data = append(e.data, sid...)
	})
}
