package index

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/storage/kv"
	"sitefs/internal/storage/record"
)

// fillRandomly sets fields by reflection, so that the test fails for a field that the codec lacks.
func fillRandomly(random *rand.Rand, message protoreflect.Message, depth int) {
	texts := []string{"Plan.DWG", "plan", "Été", "00ff", "00FF", "null", "ab.c_123", "ab-c", "abc", "a\nb="}
	numbers := []int64{1, -1, math.MinInt64, math.MaxInt64, random.Int64(), namespace.ConvertToFileTime(0)}
	for index := range message.Descriptor().Fields().Len() {
		field := message.Descriptor().Fields().Get(index)
		text, number := texts[random.IntN(len(texts))], numbers[random.IntN(len(numbers))]
		scalar := map[protoreflect.Kind]any{
			protoreflect.BoolKind: true, protoreflect.StringKind: text, protoreflect.BytesKind: []byte(text), protoreflect.Int64Kind: number,
			protoreflect.Uint64Kind: uint64(number), protoreflect.Fixed64Kind: uint64(number),
			protoreflect.Uint32Kind: uint32(number), protoreflect.Fixed32Kind: uint32(number),
		}[field.Kind()]
		isRecursive := field.Message() == message.Descriptor()
		switch name := field.Name(); {
		case random.IntN(4) == 0 || name == "local_id" || name == "parent_save_id" || isRecursive && depth > 2:
		case field.IsList() && scalar != nil:
			message.Mutable(field).List().Append(protoreflect.ValueOf(scalar))
		case field.IsList():
			fillRandomly(random, message.Mutable(field).List().AppendMutable().Message(), depth+1)
		case field.Message() != nil:
			fillRandomly(random, message.Mutable(field).Message(), depth+1)
		default:
			message.Set(field, protoreflect.ValueOf(scalar))
		}
	}
}

func newTestTransaction(t testing.TB) *transaction {
	opened, err := Open(Config{KV: kv.NewMemory()})
	require.NoError(t, err)
	return newTransaction(opened.config, opened.published.Load())
}

func TestRowsKeepEveryField(t *testing.T) {
	random, transaction := rand.New(rand.NewPCG(1, 2)), newTestTransaction(t)
	for range 5000 {
		entry, directory := &record.Entry{Version: &record.Version{}}, &record.Directory{}
		fillRandomly(random, entry.ProtoReflect(), 0)
		if content := entry.Version.Content; content.GetLocation() != nil && random.IntN(2) == 0 {
			content.Hash = namespace.HashAdoptedContent(content.Location.Key, content.Location.VersionId)
		}
		key := namespace.GetEntryKey(entry)
		decoded, err := transaction.decodeEntry(key, transaction.encodeEntry(entry, key.Name))
		require.NoError(t, err)
		require.True(t, proto.Equal(entry, decoded), "decoded %v, expected %v", decoded, entry)
		require.True(t, proto.Equal(entry.Version, namespace.CopyVersion(entry.Version)))

		fillRandomly(random, directory.ProtoReflect(), 0)
		decoder := decoder{parser{data: transaction.encodeDirectory(directory)}, &transaction.rowReader}
		require.True(t, proto.Equal(directory, decoder.readDirectory(directory.Id)), "directory %v", directory)
		require.True(t, proto.Equal(directory, namespace.CopyDirectory(directory)))
	}
}

func FuzzDecodeRow(f *testing.F) {
	transaction, key := newTestTransaction(f), namespace.NewKey(root, "plan")
	f.Add(transaction.encodeEntry(newAdoption(root, "Plan", 1).GetAdoption(), key.Name))
	f.Fuzz(func(t *testing.T, row []byte) {
		(&decoder{parser{data: row}, &transaction.rowReader}).readDirectory(root)
		if _, err := transaction.decodeEntry(key, row); err != nil {
			require.ErrorIs(t, err, record.ErrCorrupt)
		}
	})
}

func FuzzDecodeShard(f *testing.F) {
	var builder shardBuilder
	builder.addRow([]byte("key1"), []byte("value"))
	builder.addRow([]byte("key2"), nil)
	f.Add(builder.data)
	f.Fuzz(func(t *testing.T, data []byte) {
		if rows, err := decodeShard(new(shardCompressor).compressShard(data), firstSlot); err == nil {
			require.NoError(t, kv.NewMemory().Ingest(rows), "accepted rows must be sorted")
		}
	})
}

func FuzzApplyBatch(f *testing.F) {
	batch := newBatch(1)
	for _, generated := range generateBatches(1, 20) {
		batch.Submissions = append(batch.Submissions, generated.Submissions...)
	}
	seed, err := proto.Marshal(batch)
	require.NoError(f, err)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		batch, fixture := new(record.Batch), newFixture(t)
		if proto.Unmarshal(data, batch) != nil {
			return
		}
		batch.Sequence = 1
		if err := fixture.ApplyBatches(t.Context(), []*record.Batch{batch}, nil); err != nil {
			require.ErrorIs(t, err, record.ErrNewerFormat)
		}
		fixture.listTree(root, "")
	})
}
