package gateway

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"sitefs/internal/server/smb"
)

// fileServer attaches a volume to the SMB server, and can close and reopen its shares while it goes on uploading.
type fileServer struct {
	server *smb.Server
	config smb.VolumeConfig
	volume atomic.Pointer[smb.Volume]
	// ready is closed when the site may answer clients.
	ready chan struct{}

	// mu orders the changes of isServing and isClosed, and guards isStopped.
	mu        sync.Mutex
	isServing atomic.Bool
	isStopped bool
	// isClosed says that SetServing has closed volume.
	isClosed atomic.Bool
}

// newFileServer does not attach the volume yet.
func newFileServer(server *smb.Server, config smb.VolumeConfig) *fileServer {
	f := &fileServer{server: server, config: config, ready: make(chan struct{})}
	f.volume.Store(server.OpenVolume(config))
	return f
}

func (f *fileServer) GetVolume() *smb.Volume { return f.volume.Load() }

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
		f.isServing.Store(false)
		f.isClosed.Store(true)
		f.GetVolume().Close()
		return nil
	}
	f.volume.Store(f.server.OpenVolume(f.config))
	f.isClosed.Store(false)
	return f.attachVolume()
}

// mergeUnflushedWrites also works while the share is closed, whose volume has closed its table.
func (f *fileServer) mergeUnflushedWrites(content []byte) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if !f.isClosed.Load() {
		return f.GetVolume().MergeUnflushedWrites(content)
	}
	volume := f.server.OpenVolume(f.config)
	defer volume.Close()
	return volume.MergeUnflushedWrites(content)
}

func (f *fileServer) attachVolume() error {
	if err := f.GetVolume().Attach(); err != nil {
		f.GetVolume().Close()
		return err
	}
	f.isServing.Store(true)
	return nil
}

// run answers clients from the moment that waitReady returns until ctx ends.
func (f *fileServer) run(ctx context.Context, waitReady func(context.Context) error) (err error) {
	if err = waitReady(ctx); err == nil {
		err = f.attachVolume()
	}
	if err == nil {
		close(f.ready)
		<-ctx.Done()
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.isStopped = true
	f.isServing.Store(false)
	f.GetVolume().Suspend()
	return err
}
