package packdelta

import (
	"bytes"
	"crypto/sha256"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/packdelta/deltapb"
	"sitefs/internal/storage/record"
)

func generateRun(random *rand.Rand, size int) []byte {
	data, alphabetSize := make([]byte, size), []int{1, 3, 256, 256}[random.IntN(4)]
	for index := range data {
		data[index] = byte(random.IntN(alphabetSize))
	}
	return data
}

// testPack is a pack, its delta and the bytes of all chunks by hash.
type testPack struct {
	object, encoded []byte
	chunks          []*record.Chunk
	data            map[string][]byte
}

// generatePack makes chunks that are edits of a part of five bases, or unrelated to them.
func generatePack(random *rand.Rand) *testPack {
	p := &testPack{object: []byte("header"), data: map[string][]byte{}}
	newChunk := func(data []byte) *record.Chunk {
		sum := sha256.Sum256(data)
		p.data[string(sum[:])] = data
		return &record.Chunk{Hash: sum[:], Size: int64(len(data)), StoredSize: int64(len(data)), PackId: []byte{1}}
	}
	var window Window
	for range 5 {
		data := generateRun(random, 1+random.IntN(8000))
		window.Chunks, window.Data = append(window.Chunks, newChunk(data)), append(window.Data, data...)
	}
	var encoder Encoder
	for range 8 {
		start := random.IntN(len(window.Data))
		data := slices.Clone(window.Data[start : start+1+random.IntN(len(window.Data)-start)])
		for range random.IntN(6) {
			offset := random.IntN(len(data))
			data = slices.Replace(data, offset, min(len(data), offset+random.IntN(300)), generateRun(random, 1+random.IntN(100))...)
		}
		if random.IntN(8) == 0 {
			data = generateRun(random, 1+random.IntN(500))
		}
		chunk := newChunk(data)
		p.object, p.chunks = chunker.AppendChunk(p.object, data, chunk), append(p.chunks, chunk)
		window.Offset = int64(start + random.IntN(3)*random.IntN(50_000) - 20_000)
		encoder.AddChunk(chunk, data, window)
	}
	p.encoded = encoder.Encode(p.object, p.chunks)
	return p
}

func (p *testPack) newBaseReader(parsed *Pack) BaseReader {
	return func(index int) ([]byte, error) { return p.data[string(parsed.Bases()[index].Hash)], nil }
}

func (p *testPack) rebuild(encoded []byte) ([]byte, error) {
	parsed, err := Parse(encoded)
	if err != nil {
		return nil, err
	}
	storedChunks := make([][]byte, parsed.ChunkCount())
	for index := range storedChunks {
		if storedChunks[index], err = parsed.BuildStoredChunk(index, p.newBaseReader(parsed)); err != nil {
			return nil, err
		}
	}
	return parsed.JoinChunks(storedChunks)
}

func TestPackDeltaGivesExactlyThePackAndItsChunks(t *testing.T) {
	encodedCount := 0
	for seed := range uint64(200) {
		p := generatePack(rand.New(rand.NewPCG(seed, 0)))
		if p.encoded == nil {
			continue
		}
		encodedCount++
		require.Less(t, len(p.encoded), len(p.object)/2+64)
		object, err := p.rebuild(p.encoded)
		require.NoError(t, err)
		require.Equal(t, p.object, object)
		parsed, err := Parse(p.encoded)
		require.NoError(t, err)
		for index, chunk := range p.chunks {
			data, err := parsed.DecodeChunk(index, chunk, p.newBaseReader(parsed))
			require.NoError(t, err)
			require.Equal(t, p.data[string(chunk.Hash)], data)
		}
	}
	require.Greater(t, encodedCount, 150)
}

func TestDamagedDeltaOrBaseNeverGivesOtherBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 100 {
		p := generatePack(random)
		if p.encoded == nil {
			continue
		}
		requireExactOrError := func(encoded []byte) {
			if object, err := p.rebuild(encoded); err == nil {
				require.Equal(t, p.object, object)
			}
			parsed, err := Parse(encoded)
			for index := 0; err == nil && index < len(p.chunks); index++ {
				if data, err := parsed.DecodeChunk(index, p.chunks[index], p.newBaseReader(parsed)); err == nil {
					require.Equal(t, p.data[string(p.chunks[index].Hash)], data)
				}
			}
		}
		damage := func(data []byte) []byte {
			data = slices.Clone(data)
			data[random.IntN(len(data))] = byte(random.IntN(256))
			return data
		}
		message := &deltapb.Pack{}
		require.NoError(t, proto.Unmarshal(p.encoded[len(packMagic):], message))
		instructions, err := getInstructionDecoder().DecodeAll(message.Instructions, nil)
		require.NoError(t, err)
		for range 5 {
			requireExactOrError(damage(p.encoded))
			message.Instructions = getInstructionEncoder().EncodeAll(damage(instructions), nil)
			encoded, err := proto.MarshalOptions{}.MarshalAppend([]byte(packMagic), message)
			require.NoError(t, err)
			requireExactOrError(encoded)
		}
		p.data[string(message.Bases[0].Hash)] = damage(p.data[string(message.Bases[0].Hash)])
		requireExactOrError(p.encoded)
	}
}

func FuzzApplyInstructions(f *testing.F) {
	source := bytes.Repeat([]byte("0123456789"), 10)
	f.Add(appendInstructions(nil, source[3:], findMatches(source[3:], source, 0)), uint8(97))
	f.Add([]byte{0, 255, 255, 255, 255, 255, 255, 255, 255, 255, 1, 1}, uint8(9))
	f.Fuzz(func(t *testing.T, instructions []byte, size uint8) {
		if target, err := applyInstructions(instructions, source, int64(size)); err == nil {
			require.Len(t, target, int(size))
		}
	})
}
