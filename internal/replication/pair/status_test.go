package pair

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/storage/objectstore"
)

func requireProtectionFor(t *testing.T, duration time.Duration, members ...*testMember) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, m := range members {
			require.Empty(t, m.member.Load().GetStatus().Reason, "member %s", m.name)
		}
	}
}

func TestProtectionOutlastsADelayThatTheSessionSurvives(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := newTestPair(t)
		a.start(t)
		a.waitUntilServing(t)
		b.start(t)
		b.waitUntilProtected(t)
		setStalled := func(isStalled bool) {
			a.isLinkStalled.Store(isStalled)
			b.isLinkStalled.Store(isStalled)
		}
		defer setStalled(false)
		for phase := time.Duration(0); phase < heartbeatInterval; phase += heartbeatInterval / 10 {
			requireProtectionFor(t, time.Second+phase, a, b)
			setStalled(true)
			requireProtectionFor(t, leaseDuration-heartbeatInterval-20*time.Millisecond, a, b)
			setStalled(false)
		}
	})
}

// slowPutStore answers reads before puts.
type slowPutStore struct {
	objectstore.Store
}

func (s slowPutStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	time.Sleep(hedgeInterval / 2)
	return s.Store.Put(ctx, key, body, condition)
}

func TestProtectionOutlastsThePutThatRecordsIt(t *testing.T) {
	for phase := time.Duration(0); phase < time.Second; phase += heartbeatInterval / 2 { // Puts and reads alternate in the outage.
		synctest.Test(t, func(t *testing.T) {
			a, b := newTestPair(t)
			a.config.Bucket = slowPutStore{a.config.Bucket}
			a.start(t)
			a.waitUntilServing(t)
			time.Sleep(slowPollInterval)
			a.isStoreCut.Store(true)
			b.start(t)
			b.waitUntilProtected(t)
			requireProtectionFor(t, time.Second+phase, a, b)
			require.False(t, a.member.Load().GetStatus().CanPeerTakeOver)
			a.isStoreCut.Store(false)
			requireProtectionFor(t, slowPollInterval, a, b)
			require.True(t, a.member.Load().GetStatus().CanPeerTakeOver)
		})
	}
}
