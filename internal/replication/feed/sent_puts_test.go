package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// meteredDialer counts the bytes that a gateway sends. Messages of delayedBytes or more leave after smaller ones.
type meteredDialer struct {
	Dialer
	sentBytes    *atomic.Int64
	delayedBytes int
}

type meteredConn struct {
	Conn
	dialer meteredDialer
}

func (d meteredDialer) Dial(ctx context.Context, isControl bool) (Conn, error) {
	conn, err := d.Dialer.Dial(ctx, isControl)
	return meteredConn{conn, d}, err
}

func (c meteredConn) Send(ctx context.Context, data []byte) error {
	if c.dialer.sentBytes.Add(int64(len(data))); len(data) >= c.dialer.delayedBytes {
		time.Sleep(200 * time.Millisecond)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return c.Conn.Send(ctx, data)
}

const sentFileBytes = 100_000

func (c *cluster) addMeteredSite(options ...func(*ClientConfig)) (s *site, sentBytes *atomic.Int64) {
	sentBytes = &atomic.Int64{}
	c.addSequencers(1)
	s = c.addSite(100, append(options, func(config *ClientConfig) {
		config.Sequencers[0] = meteredDialer{config.Sequencers[0], sentBytes, sentFileBytes}
	})...)
	time.Sleep(2 * time.Second)
	return s, sentBytes
}

func TestChainsSendEachPutOnce(t *testing.T) {
	runCluster(t, func(c *cluster) {
		s, sentBytes := c.addMeteredSite()
		var order []string
		recordPut := func(key string) {
			c.mu.Lock()
			defer c.mu.Unlock()
			order = append(order, key)
		}
		c.sequencers[0].afterPut.Store(&recordPut)
		var chain []EntryPut
		var expectedOrder []string
		var commits sync.WaitGroup
		for index, size := range []int{sentFileBytes, sentFileBytes, 1, sentFileBytes} { // The third overtakes the others.
			chain = append(slices.Clip(chain), s.newPut(fmt.Sprint("file", index), strings.Repeat("x", size)))
			puts := chain
			expectedOrder = append(expectedOrder, chain[index].Key)
			commits.Go(func() {
				decidedCount, err := s.CommitChain(c.ctx, puts...)
				assert.NoError(c, err)
				assert.Equal(c, len(puts), decidedCount)
			})
			time.Sleep(time.Millisecond)
		}
		commits.Wait()
		require.Less(c, sentBytes.Load(), int64(3.1*sentFileBytes))
		c.mu.Lock()
		defer c.mu.Unlock()
		require.Equal(c, expectedOrder, slices.DeleteFunc(order, func(key string) bool { return !slices.Contains(expectedOrder, key) }))
	})
}

func TestChainStopsAtANamedPutThatLoses(t *testing.T) {
	runCluster(t, func(c *cluster) {
		s, _ := c.addMeteredSite()
		rival := c.addSites(2)[0]
		first, second := s.newPut("first", strings.Repeat("x", sentFileBytes)), s.newPut("second", "y")
		c.tasks.Go(func() { assert.NoError(c, s.CommitEntry(c.ctx, first)) })
		c.tasks.Go(func() { assert.NoError(c, rival.save("first", "rival")) })
		time.Sleep(time.Millisecond)
		decidedCount, err := s.CommitChain(c.ctx, first, second)
		c.check(err)
		require.Equal(c, 1, decidedCount)
		time.Sleep(2 * time.Second)
		require.Nil(c, s.getEntry("second"))
	})
}

func TestNamedPutIsSentOnceItsCommitIsCanceled(t *testing.T) {
	runCluster(t, func(c *cluster) {
		s, _ := c.addMeteredSite()
		first, second := s.newPut("first", strings.Repeat("x", sentFileBytes)), s.newPut("second", "y")
		ctx, cancel := context.WithTimeout(c.ctx, 50*time.Millisecond)
		defer cancel()
		c.tasks.Go(func() { assert.Error(c, s.CommitEntry(ctx, first)) })
		time.Sleep(time.Millisecond)
		start := time.Now()
		decidedCount, err := s.CommitChain(c.ctx, first, second)
		c.check(err)
		require.Equal(c, 2, decidedCount)
		require.Less(c, time.Since(start), time.Second) // On the virtual clock.
		require.Zero(c, s.Statistics().DirectPutCount)
	})
}
