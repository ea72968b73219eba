package wire

import (
	"encoding/binary"
	"slices"
	"time"
	"unicode/utf16"
	"unicode/utf8"
)

// Uint16 reads the little-endian integer at buffer[offset:]. The caller has checked the length.
func Uint16(buffer []byte, offset int) uint16 { return binary.LittleEndian.Uint16(buffer[offset:]) }

// Uint32 reads the little-endian integer at buffer[offset:]. The caller has checked the length.
func Uint32(buffer []byte, offset int) uint32 { return binary.LittleEndian.Uint32(buffer[offset:]) }

// Uint64 reads the little-endian integer at buffer[offset:]. The caller has checked the length.
func Uint64(buffer []byte, offset int) uint64 { return binary.LittleEndian.Uint64(buffer[offset:]) }

// PutUint16 writes value at buffer[offset:].
func PutUint16(buffer []byte, offset int, value uint16) {
	binary.LittleEndian.PutUint16(buffer[offset:], value)
}

// PutUint32 writes value at buffer[offset:].
func PutUint32(buffer []byte, offset int, value uint32) {
	binary.LittleEndian.PutUint32(buffer[offset:], value)
}

// PutUint64 writes value at buffer[offset:].
func PutUint64(buffer []byte, offset int, value uint64) {
	binary.LittleEndian.PutUint64(buffer[offset:], value)
}

// AppendUint16 appends value to buffer.
func AppendUint16(buffer []byte, value uint16) []byte {
	return binary.LittleEndian.AppendUint16(buffer, value)
}

// AppendUint32 appends value to buffer.
func AppendUint32(buffer []byte, value uint32) []byte {
	return binary.LittleEndian.AppendUint32(buffer, value)
}

// AppendUint64 appends value to buffer.
func AppendUint64(buffer []byte, value uint64) []byte {
	return binary.LittleEndian.AppendUint64(buffer, value)
}

// AppendZeros appends count zero bytes to buffer.
func AppendZeros(buffer []byte, count int) []byte {
	length := len(buffer)
	buffer = slices.Grow(buffer, count)[:length+count]
	clear(buffer[length:])
	return buffer
}

// Align rounds length up to a multiple of alignment, which is a power of two.
func Align(length, alignment int) int { return (length + alignment - 1) &^ (alignment - 1) }

// AppendPadding appends zero bytes until len(buffer) is a multiple of alignment.
func AppendPadding(buffer []byte, alignment int) []byte {
	return AppendZeros(buffer, Align(len(buffer), alignment)-len(buffer))
}

// Slice returns buffer[offset:offset+length], or false if that range is outside buffer. An empty range
// is valid at any offset.
func Slice[T uint16 | uint32](buffer []byte, offset, length T) ([]byte, bool) {
	if length == 0 {
		return nil, true
	}
	end := uint64(offset) + uint64(length)
	if end > uint64(len(buffer)) {
		return nil, false
	}
	return buffer[offset:end:end], true
}

// AppendUTF16 appends text as UTF-16LE without a terminator.
func AppendUTF16(buffer []byte, text string) []byte {
	for _, character := range text {
		if character > 0xFFFF {
			high, low := utf16.EncodeRune(character)
			buffer = AppendUint16(buffer, uint16(high))
			character = low
		}
		buffer = AppendUint16(buffer, uint16(character))
	}
	return buffer
}

// DecodeUTF16 decodes UTF-16LE. It reports false for an odd length or an unpaired surrogate, so that
// two different names never decode to one string.
func DecodeUTF16(encoded []byte) (string, bool) {
	if len(encoded)%2 != 0 {
		return "", false
	}
	text := make([]byte, 0, 256)
	for offset := 0; offset < len(encoded); offset += 2 {
		character := rune(Uint16(encoded, offset))
		if utf16.IsSurrogate(character) {
			if offset += 2; offset == len(encoded) {
				return "", false
			}
			if character = utf16.DecodeRune(character, rune(Uint16(encoded, offset))); character == utf8.RuneError {
				return "", false
			}
		}
		text = utf8.AppendRune(text, character)
	}
	return string(text), true
}

// FileTime converts t to 100-nanosecond intervals since 1601-01-01 UTC.
func FileTime(t time.Time) int64 {
	return (t.Unix()+secondsFrom1601To1970)*1e7 + int64(t.Nanosecond()/100)
}

// TimeFromFileTime is the inverse of FileTime.
func TimeFromFileTime(fileTime int64) time.Time {
	return time.Unix(fileTime/1e7-secondsFrom1601To1970, fileTime%1e7*100).UTC()
}

const secondsFrom1601To1970 = 11644473600
