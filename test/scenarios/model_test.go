package scenarios

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"sitefs/internal/filesystem/vfs"
)

// streamModel maps each stream of one file to its bytes. The key "" is the unnamed stream.
type streamModel map[string][]byte

func resize(data []byte, size int) []byte {
	resized := make([]byte, size)
	copy(resized, data)
	return resized
}

// applyRandomWrites edits one stream through a handle and ends it in one of four ways. It returns
// the state that must remain.
func applyRandomWrites(user client, random *rand.Rand, saved streamModel) (streamModel, error) {
	stream := []string{"", "", "a", "b", "c"}[random.IntN(5)]
	handle, err := user.open("f:"+stream, vfs.OpenOptions{Create: true}, &vfs.DataOptions{Write: true})
	if err != nil {
		return nil, err
	}
	current := maps.Clone(saved)
	current[stream] = resize(current[stream], len(current[stream]))
	for range 1 + random.IntN(5) {
		offset, data := random.IntN(3000), bytes.Repeat([]byte{byte(1 + random.IntN(255))}, 1+random.IntN(500))
		switch random.IntN(5) {
		case 0:
			current[stream], err = resize(current[stream], offset), handle.Truncate(user.ctx, int64(offset))
		case 1:
			saved, err = maps.Clone(current), handle.Flush(user.ctx)
		default:
			current[stream] = resize(current[stream], max(len(current[stream]), offset+len(data)))
			copy(current[stream][offset:], data)
			err = handle.WriteAt(user.ctx, data, int64(offset))
		}
		actual, readErr := user.readAll(handle)
		if err = errors.Join(err, readErr); err != nil || !bytes.Equal(actual, current[stream]) {
			return nil, errors.Join(err, errors.New("the handle does not read what it wrote"))
		}
	}
	switch ending := random.IntN(4); {
	case ending == 0:
		return saved, handle.Abort(user.ctx)
	case ending == 1 && stream != "":
		delete(current, stream)
		err = handle.Remove(user.ctx)
	case ending == 2 && stream != "":
		newName := []string{"a", "b", "c"}[random.IntN(3)]
		data := current[stream]
		delete(current, stream)
		current[newName], err = data, handle.RenameStream(user.ctx, newName, true)
	}
	return current, errors.Join(err, handle.Close(user.ctx))
}

func checkStreams(t *testing.T, user client, expected streamModel) {
	t.Helper()
	info, err := user.volume.Stat(user.identity, "f")
	if err != nil || len(info.Streams) != len(expected)-1 {
		t.Fatalf("streams are %v, expected %q: %v", info.Streams, slices.Sorted(maps.Keys(expected)), err)
	}
	for stream, data := range expected {
		if actual, err := user.read("f:" + stream); err != nil || !bytes.Equal(actual, data) {
			t.Fatalf("stream %q has %d bytes that differ from the expected %d: %v", stream, len(actual), len(data), err)
		}
	}
}

func TestStreamsMatchModel(t *testing.T) {
	for seed := range uint64(4) {
		synctest.Test(t, func(t *testing.T) {
			c, random := startCluster(t, false), rand.New(rand.NewPCG(seed, 0))
			c.runScript("A write f v0")
			model := streamModel{"": []byte("v0")}
			for step := range 200 {
				var err error
				if model, err = applyRandomWrites(c.gateways[0].getClient("user"), random, model); err != nil {
					t.Fatalf("seed %d, step %d: %v", seed, step, err)
				}
				if action := random.IntN(30); action < 3 {
					c.runScript([]string{"A crash", "A crash-torn", "sync"}[action])
				}
				checkStreams(t, c.gateways[0].getClient("user"), model)
			}
			c.runScript("conflicts => 0")
			checkStreams(t, c.gateways[1].getClient("user"), model)
		})
	}
}
