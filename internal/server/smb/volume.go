package smb

import (
	"cmp"
	"context"
	"fmt"
	"hash/crc32"
	"log/slog"
	"sync"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/files"
)

const (
	// attachTimeout is how long after the first volume the others are expected. A client that reconnects after
	// a restart or takeover would otherwise give up its durable handles in them.
	attachTimeout = 10 * time.Second
	// mainVolumeName has files.DefaultSerialNumber, which clients know from gateways with one volume.
	mainVolumeName = "main"
)

// VolumeConfig configures a Volume.
type VolumeConfig struct {
	// Name selects the volume's shares, and determines its serial number.
	Name       string
	FileSystem vfs.FileSystem
	// ServerGUID must be stable across restarts, different for each gateway, and the same for all its volumes.
	ServerGUID [16]byte
	// StateDisk, BootSalt, MayLackPeerState and HasRemoteSharingConflict are those of files.Config.
	StateDisk                platform.Disk
	BootSalt                 string
	MayLackPeerState         func() bool
	HasRemoteSharingConflict func(path string, sharesWrites bool) bool
	// WaitUntilCurrent, if set, returns nil once no other server can have replaced this one for the volume.
	// An error ends the connection.
	WaitUntilCurrent func(context.Context) error
	// IsBlocked reports whether a user may not use the volume. It must not block, and may be nil.
	IsBlocked func(*security.Token) bool
	// Logger defaults to the server's.
	Logger *slog.Logger
}

// Volume is one file system of a Server, with its own opens, leases and durable handles. It is safe for concurrent use.
type Volume struct {
	server *Server
	config VolumeConfig
	files  *files.Server
	budget volumeBudget
	// restored is closed when the handles of the previous process can be reclaimed.
	restored chan struct{}
	// gate is held for reading during each call into files on behalf of a client. stop locks it and never unlocks it.
	gate sync.RWMutex

	// lifecycleMu serializes Attach and stop, and guards the two flags.
	lifecycleMu           sync.Mutex
	isAttached, isStopped bool
}

// OpenInfo describes an open file for an administrator.
type OpenInfo = files.OpenInfo

// OpenVolume returns a volume that serves no client before Attach. The caller must call Close or Suspend.
func (s *Server) OpenVolume(config VolumeConfig) *Volume {
	if config.IsBlocked == nil {
		config.IsBlocked = func(*security.Token) bool { return false }
	}
	volume := &Volume{server: s, config: config, restored: make(chan struct{})}
	volume.budget.initialize(s.config.MaxPayloadBytes)
	volume.files = files.NewServer(files.Config{
		FileSystem: config.FileSystem, Logger: cmp.Or(config.Logger, s.config.Logger), StateDisk: config.StateDisk, BootSalt: config.BootSalt,
		MaxOpensPerSession: s.config.MaxOpensPerSession, BreakTimeout: s.config.BreakTimeout, MayLackPeerState: config.MayLackPeerState,
		HasRemoteSharingConflict: config.HasRemoteSharingConflict, SerialNumber: computeSerialNumber(config.Name),
	})
	return volume
}

func computeSerialNumber(name string) uint32 {
	return files.DefaultSerialNumber ^ crc32.ChecksumIEEE([]byte(name)) ^ crc32.ChecksumIEEE([]byte(mainVolumeName))
}

// Attach restores the handles of the previous process and serves the volume's shares. The first attached volume
// starts the listener.
func (v *Volume) Attach() error {
	v.lifecycleMu.Lock()
	defer v.lifecycleMu.Unlock()
	if v.isAttached || v.isStopped {
		return fmt.Errorf("volume %q is already attached or closed", v.config.Name)
	}
	if err := v.server.addVolume(v); err != nil {
		return err
	}
	v.isAttached = true
	v.files.RestoreOpens(&v.server.stateQuota)
	close(v.restored)
	return nil
}

func (s *Server) addVolume(volume *Volume) error {
	s.routesMu.Lock()
	defer s.routesMu.Unlock()
	attached := s.routes.Load().volumes
	if attached[volume.config.Name] != nil {
		return fmt.Errorf("another volume with the name %q is attached", volume.config.Name)
	}
	var startAccepting func()
	if len(attached) == 0 {
		var err error
		if startAccepting, err = s.startListener(); err != nil {
			return err
		}
		defer startAccepting()
	}
	s.updateRoutesLocked(func(table *routingTable) {
		if table.volumes[volume.config.Name] = volume; len(attached) == 0 {
			table.serverGUID, table.attachDeadline = volume.config.ServerGUID, time.Now().Add(attachTimeout)
		}
	})
	return nil
}

// removeVolume closes the listener after the last volume, and then returns all connections.
func (s *Server) removeVolume(volume *Volume) []*connection {
	s.routesMu.Lock()
	defer s.routesMu.Unlock()
	s.updateRoutesLocked(func(table *routingTable) {
		if delete(table.volumes, volume.config.Name); len(table.volumes) == 0 {
			table.attachDeadline = time.Now().Add(attachTimeout) // Clients see their connections end instead of an error.
		}
	})
	if len(s.routes.Load().volumes) > 0 {
		return nil
	}
	return s.stopListener()
}

// Close waits briefly for writers to close, drops the connections that have handles in the volume, and returns when
// those handles are released. After the last attached volume, it drops every connection. It is idempotent.
func (v *Volume) Close() { v.stop(v.files.Close) }

// Suspend is Close before the end of the process. It leaves the handles that the next process can restore open.
func (v *Volume) Suspend() { v.stop(v.files.Suspend) }

func (v *Volume) stop(releaseHandles func()) {
	v.lifecycleMu.Lock()
	defer v.lifecycleMu.Unlock()
	if v.isStopped {
		return
	}
	if v.isStopped = true; v.isAttached {
		waitForClients := v.disconnectClients(v.quiesce())
		defer waitForClients()
	}
	v.gate.Lock()
	releaseHandles()
}

// quiesce returns the result of removeVolume once a dropped connection cannot lose the CLOSE of any stopping volume.
func (v *Volume) quiesce() []*connection {
	s := v.server
	s.quiesceMu.RLock()
	connections := s.removeVolume(v)
	v.files.Quiesce()
	s.quiesceMu.RUnlock()
	s.quiesceMu.Lock()
	defer s.quiesceMu.Unlock()
	return connections
}

// disconnectClients ends each session's use of the volume. It drops the given connections too.
func (v *Volume) disconnectClients(dropped []*connection) (waitForClients func()) {
	sessions := v.server.listSessions()
	for _, candidate := range sessions {
		dropped = append(dropped, candidate.unbindTrees(func(t *tree) bool { return t.binding.volume == v })...)
	}
	waitForClients = abortConnections(dropped)
	var group sync.WaitGroup
	for _, candidate := range sessions {
		if state := candidate.findVolumeSession(v); state != nil {
			group.Go(func() {
				state.End(files.EndConnectionLost)
				candidate.removeVolumeSession(v)
			})
		}
	}
	group.Wait()
	return waitForClients
}

// callIfOpen runs call unless the volume is releasing its handles, and reports whether it did.
func (v *Volume) callIfOpen(call func()) bool {
	if !v.gate.TryRLock() {
		return false
	}
	defer v.gate.RUnlock()
	call()
	return true
}

func (v *Volume) waitUntilCurrent(ctx context.Context) error {
	if v == nil || v.config.WaitUntilCurrent == nil {
		return nil
	}
	return v.config.WaitUntilCurrent(ctx)
}

// MergeUnflushedWrites is files.Server.MergeUnflushedWrites. It fails after Close.
func (v *Volume) MergeUnflushedWrites(content []byte) error {
	return v.files.MergeUnflushedWrites(content)
}

// ListOpens returns all open files, ordered by ID.
func (v *Volume) ListOpens() []OpenInfo { return v.files.ListOpens() }

// CloseOpen closes the open with the given OpenInfo.ID by force, and reports whether it existed.
func (v *Volume) CloseOpen(id uint64) bool { return v.files.CloseOpen(id) }

// ListWriters returns the connected opens that may write a file.
func (v *Volume) ListWriters() []files.Writer { return v.files.ListWriters() }

// HasSession reports whether the user of client has connected to the volume from its device.
func (v *Volume) HasSession(client vfs.Client) bool { return v.files.HasSession(client) }

// SetTracing switches the request trace of the whole server on or off.
func (v *Volume) SetTracing(isEnabled bool) { v.server.isTracing.Store(isEnabled) }
