package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/record"
)

func newAuthoredSave(name string) *record.Record {
	save := newSave(root, name, 1, 1)
	save.GetOutcome().Version.Author = &record.Author{User: "ana", DeviceId: 7, Site: "oslo"}
	return save
}

func TestFormat1RowsIgnoreFormat2Fields(t *testing.T) {
	upgraded, released := newFixture(t), newFixture(t)
	save := newAuthoredSave("plan")
	upgraded.applyRecords(save)
	released.applyRecords(newSave(root, "plan", 1, 1))
	require.Equal(t, released.Digest(), upgraded.Digest())
	require.EqualValues(t, namespace.FormatVersion1, upgraded.FormatVersion())
	require.NotNil(t, save.GetOutcome().Version.Author, "the batch must not be modified")
}

func TestFormatVersionRisesAtItsRecordAndNeverFalls(t *testing.T) {
	f := newFixture(t)
	lower := &record.Record{Kind: &record.Record_FormatVersion{FormatVersion: namespace.FormatVersion1}}
	f.applyRecords(newAuthoredSave("before"), namespace.NewFormatVersionRecord(), lower, newAuthoredSave("after"))
	require.Nil(t, f.getEntry(root, "before").Version.Author)
	require.EqualValues(t, 7, f.getEntry(root, "after").Version.Author.GetDeviceId())
	require.EqualValues(t, namespace.FormatVersion, openFixture(t, f.config.KV, f.config.Store).FormatVersion())
}
