package relay

import (
	"context"
	"fmt"
	"sync"
	"time"

	"sitefs/internal/platform"
)

// uploadRetention is how long a relay remembers that it has stored a pack. By then its gateway knows.
const uploadRetention = 5 * time.Second

// uploadTable has the packs that gateways are storing through this relay, and those that are awaited.
type uploadTable struct {
	mu    sync.Mutex
	byKey map[string]*upload
}

// upload is guarded by uploadTable.mu.
type upload struct {
	changed        *platform.Signal
	referenceCount int
	// body is set while a put is in progress.
	body     []byte
	isStored bool
	// delta is set if the pack arrived as one.
	delta []byte
}

func (t *uploadTable) acquire(key string) (_ *upload, release func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	u := t.byKey[key]
	if u == nil {
		u = &upload{changed: platform.NewSignal(platform.System{})}
		t.byKey[key] = u
	}
	u.referenceCount++
	return u, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if u.referenceCount--; u.referenceCount == 0 {
			delete(t.byKey, key)
		}
	}
}

// start records that the put of body has begun.
func (t *uploadTable) start(key string, body []byte) (finish func(isStored bool)) {
	u, release := t.acquire(key)
	update := func(body []byte, isStored bool) {
		t.mu.Lock()
		defer t.mu.Unlock()
		u.body = body
		u.isStored = u.isStored || isStored
		u.changed.Broadcast()
	}
	update(body, false)
	return func(isStored bool) {
		update(nil, isStored)
		time.AfterFunc(uploadRetention, release)
	}
}

// addDelta records that a pack has arrived as encoded. It is remembered for uploadRetention after the call of finish.
func (t *uploadTable) addDelta(key string, encoded []byte) (finish func()) {
	u, release := t.acquire(key)
	t.mu.Lock()
	defer t.mu.Unlock()
	u.delta = encoded
	u.changed.Broadcast()
	return func() { time.AfterFunc(uploadRetention, release) }
}

func (t *uploadTable) findDelta(key string) []byte {
	t.mu.Lock()
	defer t.mu.Unlock()
	if u := t.byKey[key]; u != nil {
		return u.delta
	}
	return nil
}

// waitForPack returns a nil body once the pack is stored. With acceptsBody or acceptsDelta, it returns that as soon as
// it has it.
func (t *uploadTable) waitForPack(ctx context.Context, key string, acceptsBody, acceptsDelta bool) (body []byte, err error) {
	u, release := t.acquire(key)
	defer release()
	err = u.changed.WaitUntil(ctx, func() bool {
		t.mu.Lock()
		defer t.mu.Unlock()
		if acceptsDelta && u.delta != nil {
			body = u.delta
		} else if acceptsBody {
			body = u.body
		}
		return u.isStored || body != nil
	})
	if err != nil {
		return nil, fmt.Errorf("wait for %q: %w", key, err)
	}
	return body, nil
}
