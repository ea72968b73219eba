package index

import (
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"sitefs/internal/storage/record"
)

// parser reads the primitives of a row. After an error every read returns zero.
type parser struct {
	data []byte
	err  error
}

func (p *parser) fail(err error) {
	if p.data = nil; p.err == nil {
		p.err = err
	}
}

func (p *parser) failMalformed() { p.fail(fmt.Errorf("%w: malformed index row", record.ErrCorrupt)) }

func (p *parser) readUvarint() uint64 {
	value, length := binary.Uvarint(p.data)
	if length <= 0 {
		p.failMalformed()
		return 0
	}
	p.data = p.data[length:]
	return value
}

// readCount reads the length of a list whose elements take at least one byte.
func (p *parser) readCount() int {
	count := p.readUvarint()
	if count > uint64(len(p.data)) {
		p.failMalformed()
		return 0
	}
	return int(count)
}

// readRaw returns length bytes that alias the row.
func (p *parser) readRaw(length uint64) []byte {
	if length > uint64(len(p.data)) {
		p.failMalformed()
		return nil
	}
	raw := p.data[:length:length]
	p.data = p.data[length:]
	return raw
}

func (p *parser) readFixed() uint64 {
	if raw := p.readRaw(8); raw != nil {
		return binary.LittleEndian.Uint64(raw)
	}
	return 0
}

func appendBytes[T string | []byte](row []byte, value T) []byte {
	return append(binary.AppendUvarint(row, uint64(len(value))), value...)
}

func (p *parser) readBytes() []byte  { return append([]byte(nil), p.readRaw(p.readUvarint())...) }
func (p *parser) readString() string { return string(p.readRaw(p.readUvarint())) }

func encodeZigzag(value int64) uint64 { return uint64(value<<1) ^ uint64(value>>63) }

// appendRelative encodes a time that is usually 0 or near base.
func appendRelative(row []byte, value, base int64) []byte {
	code := encodeZigzag(value - base)
	if value == 0 {
		code = 0
	} else if code < encodeZigzag(-base) {
		code++
	}
	return binary.AppendUvarint(row, code)
}

func (p *parser) readRelative(base int64) int64 {
	code := p.readUvarint()
	if code == 0 {
		return 0
	}
	if code <= encodeZigzag(-base) {
		code--
	}
	return base + (int64(code>>1) ^ -int64(code&1))
}

// textEncoding is a text form of bytes that stores use for ETags and version IDs.
type textEncoding interface {
	AppendEncode(destination, source []byte) []byte
	AppendDecode(destination, source []byte) ([]byte, error)
}

type hexEncoding struct{}

func (hexEncoding) AppendEncode(destination, source []byte) []byte {
	return hex.AppendEncode(destination, source)
}

func (hexEncoding) AppendDecode(destination, source []byte) ([]byte, error) {
	return hex.AppendDecode(destination, source)
}

// tokenEncodings is indexed by the two low bits of a token's length prefix. Index 0 is literal.
var tokenEncodings = [...]textEncoding{
	1: hexEncoding{},
	2: base64.NewEncoding("ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789._").WithPadding(base64.NoPadding),
	3: base64.RawURLEncoding,
}

// appendToken encodes an ETag or version ID in binary, with the first encoding that reproduces it.
func appendToken(row []byte, token string) []byte {
	text, buffer := []byte(token), make([]byte, 0, 2*len(token))
	for kind := 1; kind < len(tokenEncodings) && token != ""; kind++ {
		raw, err := tokenEncodings[kind].AppendDecode(buffer, text)
		if err == nil && string(tokenEncodings[kind].AppendEncode(raw[len(raw):], raw)) == token {
			return append(binary.AppendUvarint(row, uint64(len(raw)<<2|kind)), raw...)
		}
	}
	return append(binary.AppendUvarint(row, uint64(len(token)<<2)), token...)
}

func (p *parser) readToken() string {
	prefix := p.readUvarint()
	raw := p.readRaw(prefix >> 2)
	var buffer [64]byte
	switch prefix & 3 {
	case 0:
		return string(raw)
	case 1:
		return string(hex.AppendEncode(buffer[:0], raw))
	default:
		return string(tokenEncodings[prefix&3].(*base64.Encoding).AppendEncode(buffer[:0], raw))
	}
}

// The forms of a spelling, relative to the folded name in the row's key.
const (
	spellingFolded  = iota
	spellingBitmap  // One bit per byte of the folded name, set where an ASCII letter is uppercase.
	spellingLiteral // The name itself.
)

func appendSpelling(row []byte, name, folded string) []byte {
	if name == folded {
		return append(row, spellingFolded)
	}
	if len(name) != len(folded) {
		return appendBytes(append(row, spellingLiteral), name)
	}
	start := len(row)
	row = append(append(row, spellingBitmap), make([]byte, (len(name)+7)/8)...)
	for index := range len(name) {
		if name[index] == folded[index] {
			continue
		}
		if folded[index] < 'a' || folded[index] > 'z' || name[index] != folded[index]-('a'-'A') {
			return appendBytes(append(row[:start], spellingLiteral), name)
		}
		row[start+1+index/8] |= 1 << (index % 8)
	}
	return row
}

func (p *parser) readSpelling(folded string) string {
	switch p.readUvarint() {
	case spellingFolded:
		return folded
	case spellingBitmap:
		bitmap := p.readRaw(uint64(len(folded)+7) / 8)
		var buffer [128]byte
		name := append(buffer[:0], folded...)
		for index := range min(len(name), 8*len(bitmap)) {
			name[index] -= (bitmap[index/8] >> (index % 8) & 1) * ('a' - 'A')
		}
		return string(name)
	default:
		return p.readString()
	}
}
