package relay

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/replication/relay/relaypb"
	"sitefs/internal/storage/cache/chunker"
	"sitefs/internal/storage/cache/packdelta"
	"sitefs/internal/storage/cache/packdelta/deltapb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

const testBaseKey = testPrefix + "packs/02"

// generateEditedPack returns the pack for testBaseKey, and the one for testPackKey with its delta.
func generateEditedPack() (base, edited, encoded []byte) {
	return generatePackWithBase(func(*packdelta.Window) {})
}

// generatePackWithBase is generateEditedPack with the base that locateBase makes of the window.
func generatePackWithBase(locateBase func(*packdelta.Window)) (base, edited, encoded []byte) {
	addChunk := func(packID, data []byte) ([]byte, *record.Chunk) {
		sum := sha256.Sum256(data)
		chunk := &record.Chunk{Hash: sum[:], Size: int64(len(data)), PackId: packID}
		return chunker.AppendChunk([]byte("header"), data, chunk), chunk
	}
	original := make([]byte, 50_000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(original)
	data := slices.Insert(slices.Clone(original), 1000, []byte("edit")...)
	base, baseChunk := addChunk([]byte{2}, original)
	edited, chunk := addChunk(testPackID, data)
	var encoder packdelta.Encoder
	window := packdelta.Window{Chunks: []*record.Chunk{baseChunk}, Data: original}
	locateBase(&window)
	encoder.AddChunk(chunk, data, window)
	return base, edited, encoder.Encode(edited, []*record.Chunk{chunk})
}

func TestRelayStoresTheWholePackWhateverBecomesOfItsDelta(t *testing.T) {
	for _, fault := range []string{"none", "collected base", "truncated base", "damaged base", "damaged delta", "older relay"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			bucket := memstore.New(time.Now)
			base, edited, encoded := generateEditedPack()
			server, address := startRelay(t, bucket, testVolumeID)
			writer, _, _ := subscribeClient(t, bucket, address)
			client, body := writer.(*relayedStore).client, edited
			require.True(t, client.CanSendDeltas())
			switch fault {
			case "none":
				body = []byte("this is not sent")
			case "truncated base":
				base = base[:3]
			case "damaged base":
				base[5000]++
			case "damaged delta":
				encoded[12]++
			case "older relay":
				client.routes[0].acceptsDeltas.Store(false)
			}
			if fault != "collected base" {
				_, err := bucket.Put(t.Context(), testBaseKey, base, ifAbsent)
				require.NoError(t, err)
			}
			_, err := writer.Put(objectstore.WithPackDelta(t.Context(), encoded), testPackKey, body, ifAbsent)
			if err != nil { // A repeated attempt of the relay can win.
				require.ErrorIs(t, err, objectstore.ErrPreconditionFailed)
			}
			stored, err := bucket.Get(t.Context(), testPackKey, objectstore.GetOptions{})
			require.NoError(t, err)
			require.Equal(t, edited, stored.Body)
			require.NoError(t, server.WaitForPack(t.Context(), testPackID, client.GetRoute()))
			require.Nil(t, client.routes[0].penaltyEndTime.Load())
		})
	}
}

func TestDeltaAloneNeitherConfirmsAPackNorWritesAnotherKey(t *testing.T) {
	bucket := memstore.New(time.Now)
	base, _, encoded := generateEditedPack()
	server := NewServer(ServerConfig{Bucket: bucket, Prefix: testPrefix, Logger: slog.New(slog.DiscardHandler)})
	_, err := server.executeDeltaPut(t.Context(), &relaypb.Request{Key: testPackKey}, encoded)
	require.ErrorIs(t, err, errDeclined)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, err = server.uploads.waitForPack(ctx, testPackKey, false, false)
	require.ErrorIs(t, err, context.Canceled)

	_, err = bucket.Put(t.Context(), testBaseKey, base, ifAbsent)
	require.NoError(t, err)
	_, err = server.executeDeltaPut(t.Context(), &relaypb.Request{Key: testPrefix + "volume"}, encoded)
	require.ErrorContains(t, err, "does not hold content")
}

func TestDeltaIsPushedOnlyToUsersOfTheFileAndReplacedIfTheyLackItsBase(t *testing.T) {
	base, edited, encoded := generateEditedPack()
	for _, c := range []struct {
		isFileUsed, hasBase, isStored bool
		expected                      [][]byte
	}{
		{true, true, false, [][]byte{encoded}},
		{true, true, true, [][]byte{encoded}},
		{true, false, false, [][]byte{encoded, edited}},
		{false, false, false, [][]byte{edited}},
	} {
		t.Run(fmt.Sprint(c.isFileUsed, c.hasBase, c.isStored), func(t *testing.T) {
			t.Parallel()
			bucket := gatedStore{Store: memstore.New(time.Now), gate: make(chan struct{})}
			_, err := bucket.Store.Put(t.Context(), testBaseKey, base, ifAbsent)
			require.NoError(t, err)
			sequencer, address := startRelay(t, bucket, testVolumeID)
			writer, source, _ := subscribeClient(t, bucket, address)
			_, address = startRelay(t, bucket, testVolumeID)
			reader, _ := connectClient(t, bucket, ClientConfig{Relays: []string{address}, Prefix: testPrefix})
			client, bodies := reader.(*relayedStore).client, make(chan []byte, 2)
			var tasks sync.WaitGroup
			t.Cleanup(tasks.Wait)
			tasks.Go(func() {
				_ = client.ReceivePushes(t.Context(), feed.PushHandler{ // It ends with the test.
					Expect: func(*feedpb.Pack) func() { return func() {} },
					Accept: func(body []byte, _ []*record.Chunk) error {
						if bodies <- body; packdelta.IsDelta(body) && !c.hasBase {
							return packdelta.ErrBaseMissing
						}
						return nil
					},
				})
			})
			require.Eventually(t, func() bool { return client.GetRoute() != nil }, time.Minute, time.Millisecond)
			var putting sync.WaitGroup
			putting.Go(func() {
				_, err := writer.Put(objectstore.WithPackDelta(t.Context(), encoded), testPackKey, edited, ifAbsent)
				assert.NoError(t, err)
			})
			finishPut := sync.OnceFunc(func() {
				close(bucket.gate)
				putting.Wait()
			})
			defer finishPut()
			if c.isStored {
				finishPut()
				sequencer.uploads.addDelta(testPackKey, sequencer.uploads.findDelta(testPackKey)) // This prevents its expiry.
			}
			pack := &feedpb.Pack{Chunks: []*record.Chunk{{PackId: testPackID}}, IsFileUsed: c.isFileUsed, IsStored: c.isStored}
			require.NoError(t, sequencer.PushPack(t.Context(), pack, source, client.GetRoute()))
			for _, expected := range c.expected {
				require.Equal(t, expected, <-bodies)
				finishPut()
			}
		})
	}
}

func TestDeltaOfARecentPackNeedsNoReadOfIt(t *testing.T) {
	bucket := memstore.New(time.Now)
	base, edited, encoded := generateEditedPack()
	server := NewServer(ServerConfig{Bucket: bucket, Prefix: testPrefix, Logger: slog.New(slog.DiscardHandler)})
	stored, err := server.execute(t.Context(), &relaypb.Request{Key: testBaseKey, IsPut: true}, base)
	require.NoError(t, err)
	require.NoError(t, bucket.Delete(t.Context(), testBaseKey, stored.VersionID))
	_, err = server.executeDeltaPut(t.Context(), &relaypb.Request{Key: testPackKey}, encoded)
	require.NoError(t, err)
	actual, err := bucket.Get(t.Context(), testPackKey, objectstore.GetOptions{})
	require.NoError(t, err)
	require.Equal(t, edited, actual.Body)

	_, err = server.execute(t.Context(), &relaypb.Request{Key: testBaseKey}, nil)
	require.ErrorIs(t, err, objectstore.ErrNotFound, "a reader sees the bucket")
}

func TestRelayRebuildsAPackFromAnImportedOrInlineBase(t *testing.T) {
	for _, isAdopted := range []bool{false, true} {
		for _, fault := range []string{"none", "damaged base", "truncated base"} {
			bucket := memstore.New(time.Now)
			_, edited, encoded := generatePackWithBase(func(window *packdelta.Window) {
				chunk, body := window.Chunks[0], slices.Clone(window.Data)
				chunk.Offset = 0
				location, key := &record.Location{Key: "plan.dwg", IsAdopted: true}, "plan.dwg"
				if !isAdopted {
					manifest := &record.Manifest{Chunks: []*record.Chunk{{Hash: chunk.Hash, Size: chunk.Size, StoredSize: chunk.Size}}}
					body = record.EncodeEntryObject(&record.EntryHeader{Head: &record.Version{}, Manifests: []*record.Manifest{manifest}}, body)
					location, key = &record.Location{Key: "entries/01"}, testPrefix+"entries/01"
				}
				switch fault {
				case "damaged base":
					body[5000]++
				case "truncated base":
					body = body[:5000]
				}
				_, err := bucket.Put(t.Context(), key, body, ifAbsent)
				require.NoError(t, err)
				window.Object = &deltapb.BaseObject{PackId: chunk.PackId, Location: location}
			})
			server := NewServer(ServerConfig{Bucket: bucket, Prefix: testPrefix, Logger: slog.New(slog.DiscardHandler)})
			_, err := server.executeDeltaPut(t.Context(), &relaypb.Request{Key: testPackKey}, encoded)
			if fault != "none" {
				require.ErrorIs(t, err, errDeclined, fault)
				continue
			}
			require.NoError(t, err)
			stored, err := bucket.Get(t.Context(), testPackKey, objectstore.GetOptions{})
			require.NoError(t, err)
			require.Equal(t, edited, stored.Body)
		}
	}
}
