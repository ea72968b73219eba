package gateway

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"sitefs/internal/server/smb"
)

// fileServer runs the SMB server, and can close and reopen it while the gateway goes on uploading.
type fileServer struct {
	config  smb.Config
	address string
	server  atomic.Pointer[smb.Server]
	// ready is closed when the site may answer clients.
	ready  chan struct{}
	failed chan error

	// mu orders the changes of isServing and isClosed, and guards isStopped.
	mu        sync.Mutex
	isServing atomic.Bool
	isStopped bool
	// isClosed says that SetServing has closed server.
	isClosed atomic.Bool
	// onClose, if set, runs before SetServing closes server.
	onClose func()
}

// newFileServer checks the configuration, and does not listen yet.
func newFileServer(config smb.Config, address string) (*fileServer, error) {
	f := &fileServer{config: config, address: address, ready: make(chan struct{}), failed: make(chan error, 1)}
	server, err := smb.NewServer(config)
	f.server.Store(server)
	return f, err
}

func (f *fileServer) GetServer() *smb.Server { return f.server.Load() }

func (f *fileServer) IsServing() bool { return f.isServing.Load() }

func (f *fileServer) SetServing(ctx context.Context, isEnabled bool) error {
	select {
	case <-f.ready:
	case <-ctx.Done():
		return ctx.Err()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.isStopped:
		return errors.New("the gateway is stopping")
	case isEnabled == f.IsServing():
		return nil
	case !isEnabled:
		if f.onClose != nil {
			f.onClose()
		}
		f.isServing.Store(false)
		f.isClosed.Store(true)
		return f.GetServer().Close()
	}
	server, err := smb.NewServer(f.config)
	if err != nil {
		return err
	}
	f.server.Store(server)
	f.isClosed.Store(false)
	return f.listen()
}

// mergeUnflushedWrites also works while the share is closed, whose server has closed its table.
func (f *fileServer) mergeUnflushedWrites(content []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isClosed.Load() {
		return f.GetServer().MergeUnflushedWrites(content)
	}
	server, err := smb.NewServer(f.config)
	if err != nil {
		return err
	}
	return errors.Join(server.MergeUnflushedWrites(content), server.Close())
}

func (f *fileServer) listen() error {
	server := f.GetServer()
	listener, err := net.Listen("tcp", f.address)
	if err != nil {
		return errors.Join(err, server.Close())
	}
	f.config.Logger.Info("serving SMB", "address", listener.Addr().String())
	f.isServing.Store(true)
	go func() {
		if err := server.Serve(listener); err != nil {
			f.failed <- err
		}
	}()
	return nil
}

// run answers clients from the moment that waitReady returns until ctx ends.
func (f *fileServer) run(ctx context.Context, waitReady func(context.Context) error) (err error) {
	if err = waitReady(ctx); err == nil {
		err = f.listen()
	}
	if err == nil {
		close(f.ready)
		select {
		case err = <-f.failed:
		case <-ctx.Done():
		}
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isStopped = true
	f.isServing.Store(false)
	return errors.Join(err, f.GetServer().Suspend())
}
