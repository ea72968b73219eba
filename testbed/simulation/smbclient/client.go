// Package smbclient models the SMB client of an operating system for the simulation: its page cache under leases, its
// shared and cached handles, and its reconnects. It sends encoded requests, and judges no result.
package smbclient

import (
	"context"
	"errors"
	"slices"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/server/smb/smbtest"
	"sitefs/internal/server/smb/wire"
)

// PageBytes is the unit of caching, reads and writes.
const PageBytes = 256

var (
	// ErrCloseUnconfirmed means that close() has succeeded on Linux without the answer to a CLOSE, because the
	// connection was lost or another descriptor has the handle.
	ErrCloseUnconfirmed = errors.New("no CLOSE was answered")

	errConnectionLost = errors.New("the connection was lost")
)

// System is an operating system.
type System string

// The systems differ as follows.
const (
	// Windows has one handle for each descriptor.
	Windows System = "Windows"
	// MacOS shares one handle between the descriptors of a file, and replaces it when one needs more access.
	MacOS System = "macOS"
	// Linux shares handles, opens a lost one by name, and repeats no CLOSE. It reclaims a handle that is not
	// persistent only when it next uses it.
	Linux System = "Linux"
)

// Config describes a Client.
type Config struct {
	Runtime platform.Runtime
	System  System
	// CloseDelay is how long a handle stays open under handle caching.
	CloseDelay time.Duration
	// DrawBreakResponse says how late the client writes back and closes after a break, and whether it acknowledges.
	DrawBreakResponse func() (delay time.Duration, isAcknowledged bool)
	// OnReclaim follows the reclaim of a handle with answered writes. readPage reads through it, past the cache.
	OnReclaim func(name string, answeredPages map[int][]byte, readPage func(index int) ([]byte, error))
	// OnCloseBesideWriter precedes the CLOSE of a writable handle whose last descriptor closes while the file has another.
	OnCloseBesideWriter func(name string)
	Counts              *Counts
}

// Counts counts what clients did.
type Counts struct {
	CachedReadCount, CachedWriteCount, DeferredCloseCount, SharedHandleCount int64
	BreakCount, ReclaimCount, ReopenCount, LostHandleCount                   int64
	LockCount, StreamWriteCount, RemoveCount                                 int64
}

// Add adds the counts of other.
func (c *Counts) Add(other Counts) {
	c.CachedReadCount += other.CachedReadCount
	c.CachedWriteCount += other.CachedWriteCount
	c.DeferredCloseCount += other.DeferredCloseCount
	c.SharedHandleCount += other.SharedHandleCount
	c.BreakCount += other.BreakCount
	c.ReclaimCount += other.ReclaimCount
	c.ReopenCount += other.ReopenCount
	c.LostHandleCount += other.LostHandleCount
	c.LockCount += other.LockCount
	c.StreamWriteCount += other.StreamWriteCount
	c.RemoveCount += other.RemoveCount
}

// Reply is the answer to a request, or to the first failed or else the first member of a compound.
type Reply struct {
	Status wire.Status
	Body   []byte
}

// Connection carries one session. It delivers replies and calls Client.ReceiveBreak in the order of sending.
type Connection interface {
	// Send does not block. It never calls onReply after Client.Disconnect.
	Send(compound []smbtest.Request, onReply func(Reply))
}

// session is the time for which the client has one Connection.
type session struct {
	connection Connection
	ctx        context.Context
	cancel     context.CancelFunc
}

// Client is one boot of one computer. Requests wait for a connection without a timeout.
type Client struct {
	Config
	ctx context.Context
	// session is nil while the client is disconnected.
	session   *session
	connected *platform.Signal
	files     []*file
}

// New returns a disconnected Client. The end of ctx is a crash of its computer.
func New(ctx context.Context, config Config) *Client {
	return &Client{Config: config, ctx: ctx, connected: platform.NewSignal(config.Runtime)}
}

// Connect starts a session.
func (c *Client) Connect(connection Connection) {
	c.session = &session{connection: connection}
	c.session.ctx, c.session.cancel = c.Runtime.WithCancel(c.ctx)
	c.connected.Broadcast()
	for _, f := range c.files {
		c.Runtime.Go(func() {
			defer f.lock()()
			_, _ = f.waitForSession() // It fails only after a crash.
		})
	}
}

// Disconnect ends the session. The caches stay unused until a reclaim returns their lease.
func (c *Client) Disconnect() {
	c.session.cancel()
	c.session = nil
	for _, f := range c.files {
		f.leaseState = 0
	}
}

func (c *Client) getFile(name string) *file {
	if index := slices.IndexFunc(c.files, func(f *file) bool { return f.name == name }); index >= 0 {
		return c.files[index]
	}
	added := &file{Client: c, name: name, leaseKey: c.drawGUID(), pages: map[int][]byte{}}
	c.files = append(c.files, added)
	return added
}

func (c *Client) drawGUID() [16]byte {
	return [16]byte(smbtest.Encode(c.Runtime.Uint64(), c.Runtime.Uint64()))
}

type statusError wire.Status

func (e statusError) Error() string { return wire.Status(e).String() }

// IsNotFound reports whether err is the server's STATUS_OBJECT_NAME_NOT_FOUND.
func IsNotFound(err error) bool { return errors.Is(err, statusError(wire.StatusObjectNameNotFound)) }

// IsBlockedByHandle reports whether err is due to another handle's byte-range lock, or to a delete that waits for that handle.
func IsBlockedByHandle(err error) bool {
	return errors.Is(err, statusError(wire.StatusFileLockConflict)) || errors.Is(err, statusError(wire.StatusDeletePending))
}

// exchange sends compound once. onSuccess, which may be nil, gets the reply's body before any later message is received.
func (c *Client) exchange(s *session, onSuccess func(body []byte), compound ...smbtest.Request) error {
	err, replied := errConnectionLost, c.Runtime.NewEvent()
	if s.ctx.Err() != nil {
		return err
	}
	s.connection.Send(compound, func(reply Reply) {
		if err = nil; reply.Status != wire.StatusSuccess {
			err = statusError(reply.Status)
		} else if onSuccess != nil {
			onSuccess(reply.Body)
		}
		replied.Set()
	})
	_ = replied.Wait(s.ctx) // err has the result.
	return err
}

// Remove deletes name. It is not repeated after a lost connection.
func (c *Client) Remove(name string) error {
	f := c.getFile(name)
	defer f.lock()()
	s, err := f.waitForSession()
	if err != nil {
		return err
	}
	f.closeCachedHandles()
	return c.exchange(s, func([]byte) {
		f.name = ""
		c.Counts.RemoveCount++
	}, c.encodeRemove(name)...)
}

// Rename replaces newName. It is not repeated after a lost connection.
func (c *Client) Rename(oldName, newName string) error {
	source, target := c.getFile(oldName), c.getFile(newName)
	defer source.lock()()
	defer target.lock()()
	s, err := source.waitForSession()
	if err != nil {
		return err
	}
	source.closeCachedHandles()
	target.closeCachedHandles()
	return c.exchange(s, func([]byte) {
		target.name, source.name = "", newName
	}, c.encodeRename(oldName, newName)...)
}
