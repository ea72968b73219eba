package record

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

func newTestHeader() *EntryHeader {
	return &EntryHeader{DirectoryId: 1, Generation: 2, Head: &Version{SaveId: 3, Name: "plan.dwg"}}
}

func TestEntryObjectRoundTrip(t *testing.T) {
	object := EncodeEntryObject(newTestHeader(), []byte("payload"))
	header, payload, err := DecodeEntryObject(object)
	require.NoError(t, err)
	require.True(t, proto.Equal(newTestHeader(), header))
	require.Equal(t, "payload", string(payload))
	for length := range len(object) - len(payload) {
		_, nextLength, err := DecodeEntryHeader(object[:length])
		require.ErrorIs(t, err, ErrTruncated)
		require.Greater(t, nextLength, int64(length))
		_, _, err = DecodeEntryObject(object[:length])
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestDecodeDetectsEveryBitFlip(t *testing.T) {
	frame := Encode(newTestHeader())
	for bit := range 8 * len(frame) {
		damaged := bytes.Clone(frame)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.ErrorIs(t, Decode(damaged, &EntryHeader{}), ErrCorrupt, "bit %d", bit)
	}
	require.ErrorIs(t, Decode(append(frame, 0), &EntryHeader{}), ErrCorrupt)
}

func TestDecodeRefusesNewerFrameVersion(t *testing.T) {
	frame := Encode(newTestHeader())
	frame = frame[:len(frame)-frameTrailerBytes]
	frame[4] = acknowledgementFrameVersion + 1
	require.ErrorIs(t, Decode(binary.LittleEndian.AppendUint32(frame, computeChecksum(frame)), &EntryHeader{}), ErrNewerFormat)
}

func FuzzDecodeEntryObject(f *testing.F) {
	f.Add(EncodeEntryObject(newTestHeader(), []byte("payload")))
	f.Fuzz(func(t *testing.T, object []byte) {
		header, payload, err := DecodeEntryObject(object)
		if err != nil {
			return
		}
		decoded, _, err := DecodeEntryObject(EncodeEntryObject(header, payload))
		require.NoError(t, err)
		require.True(t, proto.Equal(header, decoded))
	})
}
