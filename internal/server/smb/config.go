package smb

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"

	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/platform"
	"sitefs/internal/server/smb/auth"
)

// Config configures a Server. Zero limits and timeouts select the defaults.
type Config struct {
	FileSystem vfs.FileSystem
	// ServerName is the host name that the server announces.
	ServerName string
	// ServerGUID must be stable across restarts and different for each gateway.
	ServerGUID [16]byte
	Shares     []Share
	// StateDisk, BootSalt and MayLackPeerState are those of files.Config.
	StateDisk        platform.Disk
	BootSalt         string
	MayLackPeerState func() bool
	// HasRemoteSharingConflict is that of files.Config.
	HasRemoteSharingConflict func(path string, sharesWrites bool) bool
	// WaitUntilCurrent, if set, returns nil once no other server can have replaced this one. An error ends the connection.
	WaitUntilCurrent func(context.Context) error
	// HoldSocket, if set, is linger.Holder.HoldSocket.
	HoldSocket func(net.Conn) (release func())

	Users []auth.User
	// KeytabPath enables Kerberos.
	KeytabPath string
	// Domain overrides what the keytab and the tickets say about the server's domain.
	Domain security.Domain
	// Administrators and BackupOperators list local user names, local group names and SIDs.
	Administrators, BackupOperators []string
	// IsBlocked reports whether a user may not log on. It must not block, and may be nil.
	IsBlocked func(*security.Token) bool
	// AllowUnsigned lets a client choose not to sign. It saves one MAC over every byte, and is off
	// because an unsigned session can be taken over or relayed. See journal/smb-signing.md.
	AllowUnsigned bool

	Logger *slog.Logger
	// TraceRequests logs every request with its parameters and status, without file content.
	TraceRequests bool

	// MaxConnections limits open connections (default 8192). Users share it by the rule of package quota.
	MaxConnections int
	// MaxPayloadBytes limits the buffers of all requests in progress (default 384 MiB, at least 64 MiB).
	MaxPayloadBytes int64
	// MaxStateBytes limits the memory of all sessions, trees, handles, locks, watchers, pipes and waiting
	// requests (default 512 MiB). Users share it by the rule of package quota.
	MaxStateBytes int64
	// HasMemoryFor, if not nil, reports whether the process can let one user hold heldBytes of MaxStateBytes.
	HasMemoryFor func(heldBytes int64) bool
	// MaxOpensPerSession limits the handles of one session.
	MaxOpensPerSession int
	// MaxFailedLogons limits wrong passwords per minute for one user from one address (default 10).
	MaxFailedLogons int
	// LogonTimeout is how long a connection may stay without a session (default 30s).
	LogonTimeout time.Duration
	// BreakTimeout limits the wait for the acknowledgement of a lease or oplock break.
	BreakTimeout time.Duration
}

// Share is a directory of the volume that clients connect to.
type Share struct {
	Name string
	// Path is the share's root as a vfs path. The empty path is the volume root.
	Path    string
	Comment string
	// ReadOnly refuses every change, whatever the ACLs allow.
	ReadOnly bool
	// RequireEncryption refuses clients that cannot encrypt, and requests that are not encrypted.
	RequireEncryption bool
}

// Fixed limits.
const (
	// maxPayloadSize is the negotiated limit of one transaction.
	maxPayloadSize = 8 << 20
	maxFrameSize   = maxPayloadSize + creditSize
	// minPayloadBudget holds the largest frame together with a reply that grows through every buffer size.
	minPayloadBudget = 64 << 20
	// maxTransferSize is that of one read or write. Larger requests were slower (journal/smb-signing.md).
	maxTransferSize = 1 << 20
	// maxLogonFrameSize applies until a session exists. It holds the largest security token.
	maxLogonFrameSize = 65 << 10
	// maxUnauthenticatedCount limits connections without a session. One more closes the oldest.
	maxUnauthenticatedCount  = 2048
	maxSessionsPerConnection = 1024
	maxSetupsPerConnection   = 8
	maxChannelsPerSession    = 32
	maxTreesPerSession       = 256
	maxPipesPerTree          = 32
	maxCompoundLength        = 128
	maxShareNameLength       = 80
)

const pipeShareName = "IPC$"

func (c *Config) applyDefaults() {
	c.ServerName = cmp.Or(c.ServerName, "sitefs")
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	if c.IsBlocked == nil {
		c.IsBlocked = func(*security.Token) bool { return false }
	}
	c.MaxConnections = cmp.Or(c.MaxConnections, 8192)
	c.MaxPayloadBytes = max(cmp.Or(c.MaxPayloadBytes, 384<<20), minPayloadBudget)
	c.MaxStateBytes = cmp.Or(c.MaxStateBytes, 512<<20)
	c.LogonTimeout = cmp.Or(c.LogonTimeout, 30*time.Second)
}

func (c *Config) validate() error {
	if c.FileSystem == nil || c.ServerGUID == [16]byte{} {
		return errors.New("FileSystem and ServerGUID are required")
	}
	if min(c.MaxConnections, c.MaxOpensPerSession, c.MaxFailedLogons) < 0 || min(c.LogonTimeout, c.BreakTimeout) < 0 {
		return errors.New("limits and timeouts must not be negative")
	}
	const reservedCharacters = `"/\[]:|<>+=;,*?`
	for index, share := range c.Shares {
		if share.Name == "" || len([]rune(share.Name)) > maxShareNameLength || strings.ContainsAny(share.Name, reservedCharacters) {
			return fmt.Errorf("share name %q must have 1 to %d characters and none of %s", share.Name, maxShareNameLength, reservedCharacters)
		}
		if strings.EqualFold(share.Name, pipeShareName) || c.findShare(share.Name) != &c.Shares[index] {
			return fmt.Errorf("share name %q is reserved or used twice", share.Name)
		}
		for name := range strings.SplitSeq(share.Path, "/") {
			if share.Path != "" && (name == "" || name == "." || name == "..") {
				return fmt.Errorf("share %q has path %q, expected directory names separated by single slashes", share.Name, share.Path)
			}
		}
	}
	return nil
}

func (c *Config) findShare(name string) *Share {
	for index := range c.Shares {
		if strings.EqualFold(c.Shares[index].Name, name) {
			return &c.Shares[index]
		}
	}
	return nil
}
