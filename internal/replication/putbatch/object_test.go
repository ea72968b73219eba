package putbatch

import (
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/record"
)

const testBatchID = 0xabc

func newObject(names ...string) *record.BatchObject {
	object := &record.BatchObject{Batch: &record.PutBatch{}}
	for _, name := range names {
		header := &record.EntryHeader{DirectoryId: 1, Generation: 5, Head: &record.Version{Name: name, SaveId: 7, BatchId: testBatchID}}
		object.Puts = append(object.Puts, &record.BatchPut{Object: record.EncodeEntryObject(header, nil)})
		object.Batch.Members = append(object.Batch.Members, &record.BatchMember{SaveId: 7, Intent: &record.Intent{DirectoryId: 1, Name: name, BaseGeneration: 4}})
	}
	return object
}

func TestDecodeRefusesAnObjectThatDoesNotMatchItsIntent(t *testing.T) {
	_, headers, err := Decode(testBatchID, record.Encode(newObject("a", "b")))
	require.NoError(t, err)
	require.Equal(t, "b", headers[1].Head.Name)
	for name, damage := range map[string]func(*record.BatchObject){
		"missing put":    func(object *record.BatchObject) { object.Puts = object.Puts[:1] },
		"other name":     func(object *record.BatchObject) { object.Batch.Members[1].Intent.Name = "c" },
		"other save":     func(object *record.BatchObject) { object.Batch.Members[1].SaveId++ },
		"later base":     func(object *record.BatchObject) { object.Batch.Members[1].Intent.BaseGeneration++ },
		"missing intent": func(object *record.BatchObject) { object.Batch.Members[1].Intent = nil },
		"repeated name": func(object *record.BatchObject) {
			object.Batch.Members[1], object.Puts[1] = object.Batch.Members[0], object.Puts[0]
		},
		"damaged members": func(object *record.BatchObject) { object.Puts[0].Object[len(object.Puts[0].Object)-1]++ },
	} {
		object := newObject("a", "b")
		damage(object)
		_, _, err := Decode(testBatchID, record.Encode(object))
		require.ErrorIs(t, err, record.ErrCorrupt, name)
	}
	_, _, err = Decode(testBatchID+1, record.Encode(newObject("a")))
	require.ErrorIs(t, err, record.ErrCorrupt)
	_, _, err = Decode(testBatchID, EncodeCancellation())
	require.ErrorIs(t, err, ErrCanceled)
}

func TestParseIDAcceptsOnlyTheKeysOfBatches(t *testing.T) {
	require.Equal(t, uint64(testBatchID), ParseID(FormatKey(testBatchID)))
	require.Equal(t, uint64(testBatchID), ParseID(FormatMemberKey(testBatchID, 12)))
	require.Zero(t, ParseID(FormatKey(testBatchID)+".txt"))
}
