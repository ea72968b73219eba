package wire

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUTF16RoundTrip(t *testing.T) {
	const text = "plan \uf022\ufffd é 😀"
	actual, ok := DecodeUTF16(AppendUTF16(nil, text))
	require.True(t, ok)
	require.Equal(t, text, actual)
}

func TestDecodeUTF16RefusesInvalidInput(t *testing.T) {
	for _, encoded := range []string{"a", "\x3d\xd8", "\x3d\xd8a\x00", "\x00\xde\x3d\xd8"} {
		_, ok := DecodeUTF16([]byte(encoded))
		require.False(t, ok, "%x", encoded)
	}
}

func TestSliceDoesNotOverflow(t *testing.T) {
	_, ok := Slice(make([]byte, 8), uint32(0xFFFFFFFF), 2)
	require.False(t, ok)
}

func TestFileTimeCountsFrom1601(t *testing.T) {
	instant := time.Unix(0, 100).UTC()
	require.EqualValues(t, 116444736000000001, FileTime(instant))
	require.Equal(t, instant, TimeFromFileTime(116444736000000001))
}
