// Package statecodec encodes a graph of Go values, and decodes it again. One function visits the fields of a type for
// both directions, so that they cannot disagree. The encoding is positional: whoever stores it also stores a version.
//
// The result is a list of sections. A large value has its own, so that a small change of a state changes few bytes of it.
package statecodec

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"
)

// Codec is one pass over a graph. While it encodes, it writes to no visited value.
type Codec struct {
	isDecoding bool
	sections   [][]byte
	// current is the output of the section in progress, or its remaining input.
	current          []byte
	usedSectionCount int
	// indexes numbers the encoded pointers from 1, and pointers lists the decoded ones.
	indexes  map[any]int
	pointers []any
	// encodedMessages has the results of SharedMessage, and earlierMessages those of the previous pass.
	encodedMessages, earlierMessages MessageCache
	err                              error
}

// MessageCache has the encodings of messages that do not change.
type MessageCache map[proto.Message][]byte

// Encode returns the sections of what visit visits, and the argument cache of the next call. cache may be nil.
func Encode(cache MessageCache, visit func(*Codec)) ([][]byte, MessageCache, error) {
	c := &Codec{indexes: map[any]int{}, encodedMessages: MessageCache{}, earlierMessages: cache}
	c.Section(func() { visit(c) })
	return c.sections, c.encodedMessages, c.err
}

// Decode sets what visit visits, which must have zero values. After an error those are incomplete.
func Decode(sections [][]byte, visit func(*Codec)) error {
	c := &Codec{isDecoding: true, sections: sections}
	if c.Section(func() { visit(c) }); c.usedSectionCount != len(sections) {
		c.fail("%d sections, expected %d", len(sections), c.usedSectionCount)
	}
	return c.err
}

// IsDecoding reports whether the visited values are set, and not read.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// IsValid reports whether there has been no error.
func (c *Codec) IsValid() bool { return c.err == nil }

func (c *Codec) fail(format string, arguments ...any) {
	c.err, c.current = cmp.Or(c.err, fmt.Errorf("encoded state has "+format, arguments...)), nil
}

// Require fails the pass with the problem described by detail unless condition holds, which it returns.
func (c *Codec) Require(condition bool, detail string) bool {
	if !condition {
		c.fail("%s", detail)
	}
	return condition
}

// EncodeFragment returns the encoding of what visit visits, which has no pointer or section.
func EncodeFragment(visit func(*Codec)) []byte {
	c := &Codec{}
	visit(c)
	return slices.Clone(c.current)
}

// AppendFragments encodes count results of EncodeFragment. Decoding calls their visit functions instead.
func (c *Codec) AppendFragments(count int, getFragment func(index int) []byte) {
	byteCount := 0
	for index := range count {
		byteCount += len(getFragment(index))
	}
	c.current = slices.Grow(c.current, byteCount)
	for index := range count {
		c.current = append(c.current, getFragment(index)...)
	}
}

// Section puts what visit visits into a new section, and returns the index of that.
func (c *Codec) Section(visit func()) (index int) {
	outer, index := c.current, c.usedSectionCount
	c.current, c.usedSectionCount = nil, index+1
	if !c.isDecoding {
		c.sections = append(c.sections, nil)
	} else if index < len(c.sections) && c.err == nil {
		c.current = c.sections[index]
	}
	if visit(); !c.isDecoding {
		c.sections[index] = c.current
	} else if len(c.current) > 0 {
		c.fail("%d unused bytes in section %d", len(c.current), index)
	}
	c.current = outer
	return index
}

// Integer visits values.
func Integer[T ~int | ~int32 | ~int64 | ~uint32 | ~uint64](c *Codec, values ...*T) {
	for _, value := range values {
		if !c.isDecoding {
			c.current = binary.AppendVarint(c.current, int64(*value))
		} else if decoded, size := binary.Varint(c.current); size > 0 && c.err == nil {
			*value, c.current = T(decoded), c.current[size:]
		} else {
			c.fail("no integer at the end of a section")
		}
	}
}

// Bool visits values.
func (c *Codec) Bool(values ...*bool) {
	for _, value := range values {
		number := 0
		if *value {
			number = 1
		}
		if Integer(c, &number); c.isDecoding {
			*value = number != 0
		}
	}
}

// IsPresent encodes isPresent, and returns it or the decoded value.
func (c *Codec) IsPresent(isPresent bool) bool {
	if !c.isDecoding && !isPresent {
		c.current = append(c.current, 0)
		return false
	}
	c.Bool(&isPresent)
	return isPresent
}

// Length is IsPresent for the number of elements that follow. Each must add a byte to the current section.
func (c *Codec) Length(length int) int {
	if Integer(c, &length); c.isDecoding && (length < 0 || length > len(c.current)) {
		c.fail("a length of %d, expected 0 to %d", length, len(c.current))
		return 0
	}
	return length
}

// Bytes visits value. It tells nil from empty.
func (c *Codec) Bytes(value *[]byte) {
	if !c.IsPresent(*value != nil) {
		return
	}
	if length := c.Length(len(*value)); c.isDecoding {
		*value, c.current = append([]byte{}, c.current[:length]...), c.current[length:]
	} else {
		c.current = append(c.current, *value...)
	}
}

// Array visits value, whose length is fixed.
func (c *Codec) Array(value []byte) {
	visited := value
	if c.Bytes(&visited); c.isDecoding {
		copy(value, visited)
	}
}

// String visits values.
func (c *Codec) String(values ...*string) {
	for _, value := range values {
		data := []byte(*value)
		if c.Bytes(&data); c.isDecoding {
			*value = string(data)
		}
	}
}

// Time visits values, which lose their monotonic clock reading.
func (c *Codec) Time(values ...*time.Time) {
	for _, value := range values {
		nanoseconds := value.UnixNano()
		if Integer(c, &nanoseconds); c.isDecoding {
			*value = time.Unix(0, nanoseconds)
		}
	}
}

// Slice visits each element of list.
func Slice[S ~[]T, T any](c *Codec, list *S, visit func(*T, *Codec)) {
	if length := c.Length(len(*list)); c.isDecoding && length > 0 {
		*list = make(S, length)
	}
	for index := range *list {
		visit(&(*list)[index], c)
	}
}

// Range visits one of an ordered sequence of ranges. offset is the end of the previous one, and becomes that of this one.
func (c *Codec) Range(start, end, offset *int64) {
	if c.isDecoding {
		var gap, length int64
		Integer(c, &gap, &length)
		*start, *end = *offset+gap, *offset+gap+length
	} else { // Nearly all of a large state is ranges.
		c.current = binary.AppendVarint(binary.AppendVarint(c.current, *start-*offset), *end-*start)
	}
	*offset = *end
}

// reserve makes room for rangeCount typical ranges.
func (c *Codec) reserve(rangeCount int) {
	const rangeBytes = 8
	if !c.isDecoding {
		c.current = slices.Grow(c.current, rangeCount*rangeBytes)
	}
}

// Ranges visits an ordered list of ranges. A long one has its own section.
func Ranges[S ~[]T, T any](c *Codec, list *S, getBounds func(*T) (start, end *int64)) {
	const minSectionLength = 16
	length, offset := len(*list), int64(0)
	visit := func() {
		c.reserve(length)
		for index := 0; index < length && c.IsValid(); index++ {
			if c.isDecoding {
				*list = append(*list, *new(T))
			}
			start, end := getBounds(&(*list)[index])
			c.Range(start, end, &offset)
		}
	}
	if Integer(c, &length); length < minSectionLength {
		visit()
	} else {
		c.Section(visit)
	}
}

// Map visits each entry of table, in the order of compare.
func Map[K comparable, V any](c *Codec, table *map[K]V, compare func(a, b K) int, visit func(*K, *V)) {
	keys := slices.SortedFunc(maps.Keys(*table), compare)
	Slice(c, &keys, func(key *K, _ *Codec) {
		var value V
		if !c.isDecoding {
			value = (*table)[*key]
		} else if *table == nil {
			*table = map[K]V{}
		}
		if visit(key, &value); c.isDecoding {
			(*table)[*key] = value
		}
	})
}

// Pointer visits the target of pointer, which may be nil, at its first occurrence. Equal pointers are decoded as equal ones.
func Pointer[T any](c *Codec, pointer **T, visit func(*T, *Codec)) {
	index, isNew := 0, false
	if !c.isDecoding && *pointer != nil {
		if index = c.indexes[*pointer]; index == 0 {
			index, isNew = len(c.indexes)+1, true
			c.indexes[*pointer] = index
		}
	}
	if Integer(c, &index); c.isDecoding && index != 0 {
		if isNew = index == len(c.pointers)+1; isNew {
			c.pointers = append(c.pointers, new(T))
		}
		if index > 0 && index <= len(c.pointers) {
			*pointer, _ = c.pointers[index-1].(*T)
		}
		if *pointer == nil {
			c.fail("the pointer %d, expected one of type %T", index, *pointer)
		}
	}
	if isNew {
		visit(*pointer, c)
	}
}

// RequiredPointer is Pointer for a pointer that is never nil, not even after an error.
func RequiredPointer[T any](c *Codec, pointer **T, visit func(*T, *Codec)) {
	if Pointer(c, pointer, visit); *pointer == nil {
		c.fail("no %T", *pointer)
		*pointer = new(T)
	}
}

type messagePointer[T any] interface {
	*T
	proto.Message
}

// Message visits message, which may be nil.
func Message[T any, P messagePointer[T]](c *Codec, message *P) {
	if !c.IsPresent(*message != nil) {
		return
	}
	var data []byte
	if !c.isDecoding {
		data = c.marshal(*message)
	}
	if c.Bytes(&data); c.isDecoding {
		*message = new(T)
		c.err = cmp.Or(c.err, proto.Unmarshal(data, *message))
	}
}

// SharedMessage is Pointer for a message that never changes. It returns the index of a new section that is exactly its
// protobuf encoding, or -1.
func SharedMessage[T any, P messagePointer[T]](c *Codec, message **T) (sectionIndex int) {
	sectionIndex = -1
	Pointer(c, message, func(target *T, _ *Codec) {
		sectionIndex = c.Section(func() {
			if c.isDecoding {
				c.err, c.current = cmp.Or(c.err, proto.Unmarshal(c.current, P(target))), nil
				return
			}
			if c.current = c.earlierMessages[P(target)]; c.current == nil {
				c.current = c.marshal(P(target))
			}
			c.encodedMessages[P(target)] = c.current
		})
	})
	return sectionIndex
}

func (c *Codec) marshal(message proto.Message) []byte {
	data, err := proto.MarshalOptions{Deterministic: true}.Marshal(message)
	c.err = cmp.Or(c.err, err)
	return data
}
