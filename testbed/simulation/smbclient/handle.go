package smbclient

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// handle is an open at the server. The methods that send requests need file.mutex.
type handle struct {
	*file
	options     OpenOptions
	descriptors []*Descriptor
	// deferralCount identifies the last deferred close.
	deferralCount int

	// session is that in which id was last valid.
	session                *session
	id                     wire.FileID
	createGUID             [16]byte
	hasLease, isPersistent bool
	// lossError is set once the handle is lost, and writeError once a write has failed.
	lossError, writeError error
	// dirtyPages holds the cached writes, and answeredPages the answered ones that no FLUSH or truncation has followed.
	dirtyPages, answeredPages map[int][]byte
}

// waitForSession returns the current session, after reclaiming those handles of f that the system reclaims at once.
func (f *file) waitForSession() (*session, error) {
	for {
		if err := f.connected.WaitUntil(f.ctx, func() bool { return f.session != nil }); err != nil || f.ctx.Err() != nil {
			return nil, f.ctx.Err()
		}
		s := f.session
		for _, h := range slices.Clone(f.handles) {
			if (f.System != Linux || h.isPersistent) && slices.Contains(f.handles, h) {
				h.reclaim(s)
			}
		}
		if s.ctx.Err() == nil {
			return s, nil
		}
	}
}

// openHandle repeats its CREATE until it is answered. Linux does not mark that as a replay.
func (f *file) openHandle(options OpenOptions) (*handle, error) {
	h := &handle{file: f, options: options, createGUID: f.drawGUID(), dirtyPages: map[int][]byte{}, answeredPages: map[int][]byte{}}
	h.options.Overwrite, h.options.mayCreate = false, false
	for flags := uint32(0); ; {
		s, err := f.waitForSession()
		if err != nil {
			return nil, err
		}
		if err := h.create(s, options, flags); !errors.Is(err, errConnectionLost) {
			return h, err
		}
		if f.System == Linux {
			h.createGUID = f.drawGUID()
		} else {
			flags = wire.FlagReplay
		}
	}
}

func (h *handle) create(s *session, options OpenOptions, flags uint32) error {
	request := h.encodeCreate(options, h.encodeDurableRequest())
	request.Flags = flags
	return h.exchange(s, func(body []byte) {
		if h.leaseState&cachesReads == 0 || options.Overwrite { // Only a reclaim continues the cache of an earlier session.
			h.purge()
		}
		durable := findContext(body, "DH2Q")
		h.isPersistent = durable != nil && wire.Uint32(durable, 4)&durableFlagPersistent != 0
		h.applyResponse(s, body)
	}, request)
}

func (h *handle) applyResponse(s *session, body []byte) {
	lease := findContext(body, "RqLs")
	if h.session, h.id, h.hasLease = s, wire.ParseFileID(body, 64), lease != nil; h.hasLease {
		h.applyLease(lease)
	}
}

// reclaim makes h valid in s or sets lossError, unless s ends first.
func (h *handle) reclaim(s *session) {
	if h.session == s || h.lossError != nil {
		return
	}
	err := h.exchange(s, func(body []byte) { h.applyResponse(s, body) }, h.encodeCreate(h.options, h.encodeReconnect()))
	if err == nil {
		h.Counts.ReclaimCount++
	} else if h.System == Linux && errors.Is(err, statusError(wire.StatusObjectNameNotFound)) {
		h.Counts.ReopenCount++
		h.createGUID = h.drawGUID()
		err = h.create(s, h.options, 0)
	}
	switch {
	case err == nil && len(h.answeredPages) > 0:
		h.OnReclaim(h.name, h.answeredPages, h.fetchPage)
	case err != nil && !errors.Is(err, errConnectionLost):
		h.Counts.LostHandleCount++
		h.lossError = fmt.Errorf("reclaim %q: %w", h.name, err)
		h.remove()
		h.purge()
	}
}

// retry calls attempt with h valid in the current session, until that is not interrupted by a lost connection.
func (h *handle) retry(attempt func() error) error {
	for {
		s, err := h.waitForSession()
		if err != nil {
			return err
		}
		if h.reclaim(s); h.lossError != nil {
			return h.lossError
		}
		if s.ctx.Err() != nil {
			continue
		}
		if err := attempt(); !errors.Is(err, errConnectionLost) {
			return err
		}
	}
}

func (h *handle) send(encode func(wire.FileID) smbtest.Request) error {
	return h.retry(func() error { return h.exchange(h.session, nil, encode(h.id)) })
}

func (h *handle) mayCache(state uint32) bool { return h.hasLease && h.leaseState&state == state }

// fetchPage sends one READ.
func (h *handle) fetchPage(index int) (data []byte, err error) {
	err = h.exchange(h.session, func(body []byte) { data = body[16:] }, smbtest.NewRead(h.id, uint64(index*PageBytes), PageBytes))
	if errors.Is(err, statusError(wire.StatusEndOfFile)) {
		return nil, nil
	}
	return data, err
}

// writeBack sends the cached writes in ascending order. After a failure it drops the rest.
func (h *handle) writeBack() error {
	for _, index := range slices.Sorted(maps.Keys(h.dirtyPages)) {
		if h.writeError != nil {
			break
		}
		data := h.dirtyPages[index]
		h.writeError = h.send(func(id wire.FileID) smbtest.Request { return smbtest.NewWrite(id, uint64(index*PageBytes), data) })
		if h.writeError == nil {
			h.answeredPages[index] = data
		}
	}
	clear(h.dirtyPages)
	return h.writeError
}

func (h *handle) flush() error {
	err := h.writeBack()
	if err == nil {
		err = h.send(smbtest.NewFlush)
	}
	clear(h.answeredPages)
	return err
}

func (h *handle) truncate(size int) error {
	if h.writeBack() == nil {
		h.writeError = h.send(func(id wire.FileID) smbtest.Request {
			return smbtest.NewSetInfo(id, infoTypeFile, classEndOfFile, 0, smbtest.Encode(uint64(size)))
		})
	}
	maps.DeleteFunc(h.answeredPages, func(index int, data []byte) bool { return index*PageBytes+len(data) > size })
	maps.DeleteFunc(h.pages, func(index int, _ []byte) bool { return (index+1)*PageBytes > size })
	return h.writeError
}

func (h *handle) holdsLease() bool { return h.hasLease && h.session == h.file.session }

// remove reports whether h was among the handles of its file. The lease ends with the last handle that has it.
func (h *handle) remove() bool {
	index := slices.Index(h.handles, h)
	if index < 0 {
		return false
	}
	if h.handles = slices.Delete(h.handles, index, index+1); !slices.ContainsFunc(h.handles, (*handle).holdsLease) {
		h.setLeaseState(0)
	}
	return true
}

func (h *handle) close() error {
	if !h.remove() {
		return h.lossError
	}
	if h.System != Linux {
		return h.send(smbtest.NewClose)
	}
	err := h.exchange(h.session, nil, smbtest.NewClose(h.id))
	if errors.Is(err, errConnectionLost) {
		return ErrCloseUnconfirmed
	}
	return err
}
