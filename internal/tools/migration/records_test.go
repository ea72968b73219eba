package migration

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/kv"
)

func TestRecordsOfFormatVersion1AreRead(t *testing.T) {
	store, guid := newRecordStore(kv.NewMemory()), [16]byte{7}
	expected := &copyRecord{copyState: copyState{Source: fileState{Content: contentState{Size: 5}}}, DestinationName: "plan.dwg"}
	value, err := binary.Append(nil, binary.LittleEndian, &expected.copyState)
	require.NoError(t, err)
	require.NoError(t, store.setValue([]byte(headerKey), append([]byte{1}, guid[:]...)))
	require.NoError(t, store.setValue(makeRecordKey("project", "plan.dwg"), append(value, expected.DestinationName...)))
	loadedGUID, err := store.loadClientGUID()
	require.NoError(t, err)
	require.Equal(t, guid, loadedGUID)
	records, err := store.listRecords("project")
	require.NoError(t, err)
	require.Equal(t, map[string]*copyRecord{"plan.dwg": expected}, records)
}
