package smbclient

import (
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// file is the cache of one file, which has one lease key.
type file struct {
	*Client
	// name is empty once the client has renamed another file onto this one.
	name string
	// mutex admits one operation at a time. A break does not wait for it, unless there are cached writes.
	mutex   platform.TaskMutex
	handles []*handle

	leaseKey   [16]byte
	leaseState uint32
	leaseEpoch uint16
	// breakTime is when the last break arrived, or zero once that is acknowledged or the lease has ended. The client
	// defers no CLOSE meanwhile.
	breakTime time.Time
	// pages holds what was read under the lease, by index. purgeCount lets a read notice a break that has overtaken it.
	pages      map[int][]byte
	purgeCount int
}

func (f *file) lock() (unlock func()) {
	f.mutex.Lock(f.Runtime)
	return f.mutex.Unlock
}

func (f *file) purge() {
	clear(f.pages)
	f.purgeCount++
}

func (f *file) setLeaseState(state uint32) {
	if f.leaseState = state; state&cachesReads == 0 {
		f.breakTime = time.Time{}
		f.purge()
	}
}

// applyLease takes the lease context of a CREATE response.
func (f *file) applyLease(data []byte) {
	state := wire.Uint32(data, 16)
	if wire.Uint32(data, 20)&leaseFlagBreakInProgress != 0 {
		state &= f.leaseState
	}
	f.leaseEpoch = wire.Uint16(data, 48)
	f.setLeaseState(state)
}

// ReceiveBreak takes the body of a lease break notification. The client at once stops using what it has lost.
func (c *Client) ReceiveBreak(body []byte) {
	index := slices.IndexFunc(c.files, func(f *file) bool { return f.leaseKey == [16]byte(body[8:]) })
	if index < 0 {
		return
	}
	c.Counts.BreakCount++
	f, s, state, needsAcknowledgement := c.files[index], c.session, wire.Uint32(body, 28), wire.Uint32(body, 4) != 0
	breakTime := c.Runtime.Now()
	f.leaseEpoch, f.breakTime = wire.Uint16(body, 2), breakTime
	f.setLeaseState(f.leaseState & state)
	delay, isAcknowledged := c.DrawBreakResponse()
	c.Runtime.Go(func() {
		if platform.Sleep(s.ctx, c.Runtime, delay) != nil {
			return
		}
		for _, h := range slices.Clone(f.handles) {
			if state&cachesWrites == 0 && len(h.dirtyPages) > 0 {
				unlock := f.lock()
				_ = h.writeBack() // The program's next call gets the error.
				unlock()
			}
		}
		if state&cachesHandles == 0 {
			f.closeCachedHandles()
		}
		if needsAcknowledgement && isAcknowledged {
			_ = c.exchange(s, nil, f.encodeAcknowledgement(state)) // Linux ignores a refusal.
			if f.breakTime.Equal(breakTime) {
				f.breakTime = time.Time{}
			}
		}
	})
}

// closeCachedHandles tries once to close each handle that has no descriptor and needs no reclaim.
func (f *file) closeCachedHandles() {
	for _, h := range slices.Clone(f.handles) {
		if len(h.descriptors) == 0 && h.session == f.session && h.remove() {
			_ = f.exchange(h.session, nil, smbtest.NewClose(h.id)) // No program waits for the result.
		}
	}
}

// deferClose keeps h, which has no descriptor, for CloseDelay.
func (h *handle) deferClose() {
	h.Counts.DeferredCloseCount++
	h.deferralCount++
	deferralCount := h.deferralCount
	h.Runtime.Go(func() {
		if platform.Sleep(h.ctx, h.Runtime, h.CloseDelay) != nil {
			return
		}
		defer h.lock()()
		if len(h.descriptors) == 0 && h.deferralCount == deferralCount {
			_ = h.close() // No program waits for the result.
		}
	})
}

// CloseCachedHandles sends the deferred closes of all files now.
func (c *Client) CloseCachedHandles() {
	for _, f := range c.files {
		f.closeCachedHandles()
	}
}
