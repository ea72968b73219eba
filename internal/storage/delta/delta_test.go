package delta

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/record"
)

func encodeObject(content, base []byte) []byte {
	manifest := &record.Manifest{Size: int64(len(content))}
	var payload []byte
	for data := range slices.Chunk(content, chunker.DefaultAverageBytes) {
		sum := sha256.Sum256(data)
		chunk := &record.Chunk{Hash: sum[:], Size: int64(len(data))}
		payload = chunker.AppendChunk(payload, data, chunk)
		manifest.Chunks = append(manifest.Chunks, chunk)
	}
	manifest.Hash = chunker.HashContent(manifest.Chunks)
	parent := &record.Version{Content: &record.Content{Size: int64(len(base)), Location: &record.Location{Key: "entry"}}}
	return record.EncodeEntryObject(&record.EntryHeader{Head: &record.Version{}, Parent: parent, Manifests: []*record.Manifest{manifest}}, payload)
}

func generateBytes(seed byte, sizeBytes int) []byte {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return data
}

// generateText returns lines like those of an IFC file, and the same with every hundredth line changed.
func generateText(sizeBytes int) (base, edited []byte) {
	random := rand.New(rand.NewPCG(1, 2))
	formatLine := func(index int) []byte {
		return fmt.Appendf(nil, "#%d=IFCCARTESIANPOINT((%.6f,%.6f,%.3f));\n", index, random.Float64()*1e4, random.Float64()*1e4, random.Float64()*100)
	}
	for index := 0; len(base) < sizeBytes; index++ {
		line := formatLine(index)
		if base = append(base, line...); index%100 == 0 {
			line = formatLine(index)
		}
		edited = append(edited, line...)
	}
	return base, edited
}

func generateInsertion(sizeBytes int) (base, edited []byte) {
	base = generateBytes(1, sizeBytes)
	return base, slices.Concat(base[:sizeBytes/3], generateBytes(2, sizeBytes/100), base[sizeBytes/3:])
}

func TestSmallEditNeedsATenthOfTheObject(t *testing.T) {
	for name, generate := range map[string]func(int) ([]byte, []byte){"text": generateText, "insertion": generateInsertion} {
		for _, sizeBytes := range []int{100 << 10, 128 << 10, 300 << 10, 512 << 10, 1000 << 10} {
			base, edited := generate(sizeBytes)
			object := encodeObject(edited, base)
			encoded := Encode(object, base)
			t.Logf("%s of %d bytes: the delta has %d of %d", name, sizeBytes, len(encoded), len(object))
			require.Less(t, len(encoded), len(object)/10)
			decoded, err := Decode(encoded, base)
			require.NoError(t, err)
			require.True(t, bytes.Equal(object, decoded))
			_, err = Decode(encoded, generateBytes(3, len(base)))
			require.ErrorIs(t, err, record.ErrCorrupt)
		}
	}
}

func TestUnrelatedContentHasNoDelta(t *testing.T) {
	base := generateBytes(1, 100_000)
	require.Nil(t, Encode(encodeObject(generateBytes(2, 100_000), base), base))
}

// The first put of a group has the entry objects of the others after its content (feed.EmbedPuts).
func TestObjectWithEmbeddedPutHasNoDelta(t *testing.T) {
	for name, generate := range map[string]func(int) ([]byte, []byte){"text": generateText, "insertion": generateInsertion} {
		base, edited := generate(100 << 10)
		object := encodeObject(edited, base)
		require.NotNil(t, Encode(object, base), name)
		object = append(object, encodeObject(base, nil)...)
		require.Nil(t, Encode(object, base), name)
		require.Nil(t, EncodeCopy(object), name)
	}
}

func FuzzDecode(f *testing.F) {
	base, edited := generateInsertion(MinPayloadBytes)
	f.Add(Encode(encodeObject(edited, base), base))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if object, err := Decode(encoded, base); err == nil {
			require.Equal(t, [sha256.Size]byte(encoded), sha256.Sum256(object))
		}
	})
}

func BenchmarkEncode(b *testing.B) {
	for _, sizeBytes := range []int{64 << 10, 1000 << 10} {
		base, edited := generateInsertion(sizeBytes)
		for name, content := range map[string][]byte{"edited": edited, "unrelated": generateBytes(3, sizeBytes)} {
			object := encodeObject(content, base)
			b.Run(fmt.Sprint(name, "-", sizeBytes), func(b *testing.B) {
				for b.Loop() {
					Encode(object, base)
				}
			})
		}
	}
}
