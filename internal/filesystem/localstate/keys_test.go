package localstate

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/namespace"
)

// State directories of earlier releases have these keys.
func TestKeysKeepTheirStoredForm(t *testing.T) {
	key, client := namespace.Key{DirectoryID: 0x0102, Name: "a.dwg"}, Client{User: "ana", GUID: [16]byte([]byte("0123456789abcdef")), Address: "10.0.0.1"}
	const id = "\x00\x00\x00\x00\x00\x00\x01\x02"
	assert.Equal(t, "b"+id+"a.dwg\x00ana\x000123456789abcdef", string(MakeLoadKey(key, client)))
	assert.Equal(t, "l"+id+"ana\x00a.dwg\x00", string(MakeLockKey(key, client)))
	assert.Equal(t, "o"+id+"a.dwg\x00ana\x00", string(MakeVacatedKey(key, client)))
	assert.Equal(t, key, ParseNameKey([]byte("n"+id+"a.dwg\x00")))
}
