package cache

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"sitefs/internal/storage/record"
)

type sealedState struct {
	content *record.Content
	data    []byte
}

func writeModel(model, data []byte, offset int) []byte {
	if len(data) == 0 {
		return model
	}
	model = append(model, make([]byte, max(0, offset+len(data)-len(model)))...)
	copy(model[offset:], data)
	return model
}

// editRandomly applies one modification to working and to model.
func editRandomly(t *testing.T, random *rand.Rand, working *WorkingCopy, model []byte, source sealedState) []byte {
	offset, length := random.IntN(len(model)+3000), random.IntN(1<<random.IntN(16))
	switch random.IntN(6) {
	case 0:
		requireNoError(t, working.Truncate(t.Context(), int64(offset)))
		return append(model, make([]byte, offset)...)[:offset]
	case 1:
		length = min(length, len(source.data))
		sourceOffset := random.IntN(len(source.data) - length + 1)
		requireNoError(t, working.CopyFrom(t.Context(), source.content, int64(sourceOffset), int64(offset), int64(length)))
		return writeModel(model, source.data[sourceOffset:][:length], offset)
	}
	data := makeData(random.Uint64(), length)
	if random.IntN(3) == 0 {
		data = bytes.Repeat(data[:length/20], 20)
	}
	requireNoError(t, working.WriteAt(t.Context(), data, int64(offset)))
	return writeModel(model, data, offset)
}

// The content hash must depend on the bytes alone, however they were written.
func TestRandomEditsMatchModel(t *testing.T) {
	for seed := range uint64(40) {
		random, store := rand.New(rand.NewPCG(seed, 0)), newTestStore()
		site, reader, reference := newTestSite(t, store, Config{}), newTestSite(t, store, Config{}), newTestSite(t, newTestStore(), Config{})
		states := []sealedState{{&record.Content{}, nil}}
		listContents := func() (contents []*record.Content) {
			for _, state := range states {
				contents = append(contents, state.content)
			}
			return contents
		}
		for range 20 {
			base := states[len(states)-1]
			working, model := site.NewWorkingCopy(base.content), slices.Clone(base.data)
			for range 1 + random.IntN(2) {
				for range random.IntN(5) {
					model = editRandomly(t, random, working, model, states[random.IntN(len(states))])
				}
				actual := make([]byte, len(model)+1)
				if count, _ := working.ReadAt(t.Context(), actual, 0); !bytes.Equal(actual[:count], model) {
					t.Fatalf("seed %d: working copy differs from the model", seed)
				}
				states = append(states, sealedState{site.seal(working), slices.Clone(model)})
			}
			working.Close()
			if random.IntN(4) == 0 {
				site = site.restart(listContents()...)
			}
			if last := &states[len(states)-1]; random.IntN(2) == 0 {
				if random.IntN(2) == 0 { // An application rewrites the whole file.
					site.Release(last.content)
					last.content = site.save(nil, model, 0)
				}
				local := last.content
				last.content = site.upload(local, base.content)
				site.assertContent(local, model)
				reader.assertContent(last.content, model)
				if expected := reference.publish(model).Hash; !bytes.Equal(last.content.Hash, expected) {
					t.Fatalf("seed %d: content hash is %x, expected %x", seed, last.content.Hash, expected)
				}
			}
		}
		for _, state := range states {
			site.assertContent(state.content, state.data)
			site.Release(state.content)
		}
		requireNoError(t, site.tasks.Wait()) // Prehashing retains blobs.
		site.maintain()
		hasBlobFile := slices.ContainsFunc(site.disk.FileNames(), func(name string) bool { return strings.HasPrefix(name, "blobs/") })
		if usedBytes := site.getJournalBytes(); usedBytes != 0 || site.bufferedBytes.Load() != 0 || hasBlobFile {
			t.Fatalf("seed %d: %d journal bytes and files %v remain after the last release", seed, usedBytes, site.disk.FileNames())
		}
	}
}
