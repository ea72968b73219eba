package relay

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/replication/feed"
	"sitefs/internal/replication/feed/feedpb"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/memstore"
	"sitefs/internal/storage/record"
)

var testPackID = []byte{1}

// subscribeClient returns a gateway's route, and a channel with "expect", the body and "release" for each push, and "pull" for each pull.
func subscribeClient(t *testing.T, bucket objectstore.Store, address string) (objectstore.Store, *feedpb.Route, <-chan string) {
	store, _ := connectClient(t, bucket, ClientConfig{Relays: []string{address}})
	client, events := store.(*relayedStore).client, make(chan string, 8)
	var receiving sync.WaitGroup
	t.Cleanup(receiving.Wait)
	receiving.Go(func() {
		assert.ErrorIs(t, client.ReceivePushes(t.Context(), feed.PushHandler{
			Expect: func(*feedpb.Pack) func() {
				events <- "expect"
				return func() { events <- "release" }
			},
			Accept: func(object []byte, _ []*record.Chunk) error {
				events <- string(object)
				return nil
			},
			Pull:        func(*feedpb.Pack) { events <- "pull" },
			AcceptEntry: func(entry *feedpb.Delivery) { events <- string(entry.EntryObject) },
		}), context.Canceled)
	})
	require.Eventually(t, func() bool { return client.GetRoute() != nil }, time.Minute, time.Millisecond)
	return store, client.routes[0].subscription.Load(), events
}

// gatedStore holds each put until gate is closed, and then returns err if that is set.
type gatedStore struct {
	objectstore.Store
	gate chan struct{}
	err  error
}

func (s gatedStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if objectstore.GetAttemptIndex(ctx) > 0 { // The loser of two attempts would report a failed precondition.
		return objectstore.Version{}, errors.New("the first attempt is still held")
	}
	if <-s.gate; s.err != nil {
		return objectstore.Version{}, s.err
	}
	return s.Store.Put(ctx, key, body, condition)
}

func TestPackIsPushedOnArrivalAndConfirmedOnlyOnceStored(t *testing.T) {
	for _, sharesRelay := range []bool{true, false} {
		for _, putErr := range []error{nil, errors.New("refused")} {
			t.Run(fmt.Sprint(sharesRelay, " ", putErr), func(t *testing.T) {
				t.Parallel()
				bucket := gatedStore{memstore.New(time.Now), make(chan struct{}), putErr}
				sequencer, _ := startRelay(t, bucket, testVolumeID)
				_, address := startRelay(t, bucket, testVolumeID)
				writer, source, _ := subscribeClient(t, bucket, address)
				if !sharesRelay {
					_, address = startRelay(t, bucket, testVolumeID)
				}
				_, destination, events := subscribeClient(t, bucket, address)
				require.NoError(t, sequencer.PushEntry(t.Context(), &feedpb.Delivery{EntryObject: []byte("entry")}, destination))
				require.Equal(t, "entry", <-events)
				pack := &feedpb.Pack{Chunks: []*record.Chunk{{PackId: testPackID}}}
				requirePush := func() {
					require.NoError(t, sequencer.PushPack(t.Context(), pack, source, destination))
					require.Equal(t, []string{"expect", "content", "release"}, []string{<-events, <-events, <-events})
				}
				requireUnconfirmed := func() {
					ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
					defer cancel()
					require.Error(t, sequencer.WaitForPack(ctx, testPackID, source))
				}
				result := make(chan error)
				go func() {
					_, err := writer.Put(t.Context(), testPackKey, []byte("content"), ifAbsent)
					result <- err
				}()
				requirePush()
				requireUnconfirmed()
				close(bucket.gate)
				require.ErrorIs(t, <-result, putErr)
				if putErr != nil {
					requireUnconfirmed()
					return
				}
				require.NoError(t, sequencer.WaitForPack(t.Context(), testPackID, source))
				requirePush() // From the store.
				source.RelayId++
				require.ErrorContains(t, sequencer.WaitForPack(t.Context(), testPackID, source), "relay ID")
			})
		}
	}
}

func TestPackThatTheLinkCannotTakeIsPulledOnceStored(t *testing.T) {
	t.Parallel()
	bucket := gatedStore{memstore.New(time.Now), make(chan struct{}), nil}
	server, address := startRelay(t, bucket, testVolumeID)
	writer, source, _ := subscribeClient(t, bucket, address)
	_, destination, events := subscribeClient(t, bucket, address)
	server.mu.Lock()
	link := server.subscribers[destination.SubscriptionId].sending
	server.mu.Unlock()
	require.NoError(t, link.Acquire(t.Context(), 2*maxSendingPushBytes, 0))
	results := make(chan error, 2)
	pushPack := func(endOffset int64, isStored, isFileUsed bool) error {
		pack := &feedpb.Pack{Chunks: []*record.Chunk{{PackId: testPackID}}, EndOffset: endOffset, IsStored: isStored, IsFileUsed: isFileUsed}
		return server.PushPack(t.Context(), pack, source, destination)
	}
	go func() {
		_, err := writer.Put(t.Context(), testPackKey, []byte("content"), ifAbsent)
		results <- err
	}()
	go func() { results <- pushPack(2, false, true) }()
	require.Equal(t, "expect", <-events)
	require.Never(t, func() bool { return len(events) > 0 }, linkWaitTimeout+100*time.Millisecond, 10*time.Millisecond, "the pack is not stored")
	close(bucket.gate)
	require.NoError(t, errors.Join(<-results, <-results))
	require.ElementsMatch(t, []string{"release", "pull"}, []string{<-events, <-events})

	require.ErrorIs(t, pushPack(2, true, false), errLinkIsFull, "nobody uses the file")
	require.Equal(t, []string{"expect", "release"}, []string{<-events, <-events})
	link.Release(2*maxSendingPushBytes, 0)
	require.NoError(t, pushPack(3, true, true))
	require.Equal(t, "pull", <-events, "the rest of the version follows the withdrawn pack")
	require.NoError(t, pushPack(1, true, true))
	require.Equal(t, []string{"expect", "content", "release"}, []string{<-events, <-events, <-events}, "the start of the next version is pushed")
}

func TestUnreachableRelayDelaysOnlyTheFirstPush(t *testing.T) {
	t.Parallel()
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	sequencer, _ := startRelay(t, memstore.New(time.Now), testVolumeID)
	route := &feedpb.Route{RelayId: 1, Address: silent.Addr().String()}
	require.ErrorIs(t, sequencer.PushEntry(t.Context(), &feedpb.Delivery{}, route), context.DeadlineExceeded)
	require.ErrorIs(t, sequencer.PushEntry(t.Context(), &feedpb.Delivery{}, route), errPeerUnreachable)
}
