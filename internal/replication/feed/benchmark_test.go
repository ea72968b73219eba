package feed_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/platform"
	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/relay"
	"sitefs/internal/replication/transport"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

// sinkStore takes 30 ms for each put, and discards entry objects.
type sinkStore struct{ objectstore.Store }

func (s sinkStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	time.Sleep(30 * time.Millisecond)
	if strings.HasPrefix(key, "entries/") {
		return objectstore.Version{ETag: strings.Repeat("e", 32), VersionID: strings.Repeat("v", 32)}, nil
	}
	return s.Store.Put(ctx, key, body, condition)
}

// BenchmarkSequencerSaturation commits entries from four clients in the same process, over the real transport.
func BenchmarkSequencerSaturation(b *testing.B) {
	for _, sizeBytes := range []int{8 << 10, 64 << 10, 1 << 20} {
		b.Run(fmt.Sprint(sizeBytes>>10, "KiB"), func(b *testing.B) {
			clients, payload := startClients(b, 4), make([]byte, sizeBytes)
			b.SetBytes(int64(sizeBytes))
			b.ResetTimer()
			concurrency := min(4096, 256<<20/sizeBytes)
			err := platform.ForEach(b.Context(), platform.System{}, b.N, concurrency, func(ctx context.Context, index int) error {
				key := namespace.NewKey(namespace.RootID, fmt.Sprint("drawing ", index, ".dwg"))
				head := &record.Version{SaveId: uint64(index + 1), Name: key.Name, Metadata: &record.Metadata{SecurityDescriptor: make([]byte, 200)}}
				object := record.EncodeEntryObject(&record.EntryHeader{DirectoryId: key.DirectoryID, Generation: 1, Head: head}, payload)
				intent := &record.Intent{DirectoryId: key.DirectoryID, Name: key.Name}
				return clients[index%len(clients)].CommitEntry(ctx, feed.EntryPut{Intent: intent, Key: key.ObjectKey(), Object: object})
			})
			if err != nil {
				b.Fatal(err)
			}
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "saves/s")
		})
	}
}

func startClients(b *testing.B, count int) (clients []*feed.Client) {
	secret, _ := transport.NewSecret("0123456789abcdef") // It is long enough.
	var tasks sync.WaitGroup
	b.Cleanup(tasks.Wait)
	ctx, store := b.Context(), sinkStore{memstore.New(time.Now)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	sequencer := feed.NewSequencer(feed.SequencerConfig{Runtime: platform.System{}, Store: store})
	tasks.Go(func() { _ = sequencer.Run(ctx) })
	server := relay.NewServer(relay.ServerConfig{Authenticator: secret, Sequencer: sequencer, Logger: slog.New(slog.DiscardHandler)})
	tasks.Go(func() { _ = server.Serve(ctx, listener) })
	for range count {
		sessions, err := relay.NewClient(relay.ClientConfig{Sequencers: []string{listener.Addr().String()}, Authenticator: secret})
		if err != nil {
			b.Fatal(err)
		}
		state := feed.NewModel()
		client := feed.NewClient(feed.ClientConfig{Runtime: platform.System{}, Store: store, State: state, Index: state, Sequencers: sessions.Sequencers()})
		tasks.Go(func() { _ = client.Run(ctx) })
		for client.Statistics().ActiveSequencer < 0 {
			time.Sleep(time.Millisecond)
		}
		clients = append(clients, client)
	}
	b.Cleanup(func() {
		if putCount := sequencer.Statistics().PutCount; putCount < uint64(b.N) {
			b.Errorf("the sequencer made %d of %d puts", putCount, b.N)
		}
	})
	return clients
}
