package staleness

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/filesystem/byterange"
	"sitefs/internal/filesystem/comparison"
	"sitefs/internal/filesystem/localstate"
	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

func TestEpochEndsWhenMachineMayHaveBeenAway(t *testing.T) {
	epochs, client, start := epochTable{byMachine: map[machineKey]connectionEpoch{}}, localstate.Client{User: "ana", Address: "10.0.0.1"}, time.Unix(1000, 0)
	firstID := epochs.recordSave(client, start)
	reconnectTime := start.Add(minAbsence - time.Second)
	epochs.recordConnection(client, reconnectTime)
	assert.Equal(t, firstID, epochs.recordSave(client, reconnectTime))
	epochs.recordConnection(client, reconnectTime.Add(minAbsence))
	assert.NotEqual(t, firstID, epochs.recordSave(client, reconnectTime.Add(minAbsence)))
}

func TestParseLoadKeyAcceptsOnlyLocalKeys(t *testing.T) {
	key, client := namespace.Key{DirectoryID: 7, Name: "plan.dwg"}, localstate.Client{User: "ana", GUID: [16]byte{0, 1, 0}}
	parsedKey, parsedClient, isLocal := parseLoadKey(localstate.MakeLoadKey(key, client))
	assert.True(t, isLocal)
	assert.Equal(t, key, parsedKey)
	assert.Equal(t, client, parsedClient)
	_, _, isLocal = parseLoadKey(append(localstate.MakeLoadKey(key, client), "site1"...))
	assert.False(t, isLocal)
}

func TestDeviceViewTakesEachByteFromItsLastLayer(t *testing.T) {
	loaded, first, second := &record.Content{LocalId: 1}, &record.Content{LocalId: 2}, &record.Content{LocalId: 3}
	view := deviceView{loaded: comparison.Prefix{Content: loaded, Size: 8}, layers: []*record.ViewLayer{
		{Content: first, DataSize: 8, Ranges: []int64{2, 6}}, {Content: second, DataSize: 10, Ranges: []int64{4, 5, 8, 10}},
	}}
	sourceIDs := make([]uint64, view.getSize())
	view.visitSources(byterange.Set{{Start: 0, End: view.getSize()}}, func(source comparison.Prefix, r byterange.Range) {
		for offset := r.Start; offset < r.End; offset++ {
			sourceIDs[offset] = source.Content.LocalId
		}
	})
	assert.Equal(t, []uint64{1, 1, 2, 2, 3, 2, 1, 1, 3, 3}, sourceIDs)
}
