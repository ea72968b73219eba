package openfile

import "sitefs/internal/filesystem/byterange"

// Range is the bytes from offset Start up to, and without, End.
type Range = byterange.Range

// ContentID names a sequence of bytes that the caller holds for a Stream. It is never zero or reused.
// The content of a head or a draft is immutable. Any other is a buffer that an Effect has created.
type ContentID uint64

// EffectKind is the operation of an Effect.
type EffectKind int

// Kinds of Effect.
const (
	// EffectCreate makes Target a new buffer with the bytes of Source, or an empty one if Source is zero.
	EffectCreate EffectKind = iota + 1
	// EffectCopy copies Range, which Source has in full, to the same offsets of the buffer Target. A gap
	// after the end of Target is filled with zeros.
	EffectCopy
	// EffectZero writes zeros to Range of the buffer Target.
	EffectZero
	// EffectResize truncates the buffer Target to Range.End bytes, or extends it with zeros.
	EffectResize
	// EffectRelease ends the use of Target, which may be a buffer or immutable.
	EffectRelease
)

// Effect is an operation on contents. It needs to move no bytes, and must not fail.
type Effect struct {
	Kind           EffectKind
	Target, Source ContentID
	Range          Range
}

// Effects are applied in order.
type Effects []Effect

// Part is a range of a read, which is at the same offsets in Content. If Content is zero, it is zeros.
type Part struct {
	Content ContentID
	Range   Range
}

func (e *Effects) release(content ContentID) {
	*e = append(*e, Effect{Kind: EffectRelease, Target: content})
}

func (e *Effects) resize(buffer ContentID, size int64) {
	*e = append(*e, Effect{Kind: EffectResize, Target: buffer, Range: Range{End: size}})
}
