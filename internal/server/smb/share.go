package smb

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Share is a directory of a volume that clients connect to.
type Share struct {
	Name string
	// Volume is the VolumeConfig.Name of the share's volume.
	Volume string
	// Path is the share's root as a vfs path. The empty path is the volume root.
	Path    string
	Comment string
	// ReadOnly refuses every change, whatever the ACLs allow.
	ReadOnly bool
	// RequireEncryption refuses clients that cannot encrypt, and requests that are not encrypted.
	RequireEncryption bool
	// HideUnreadable is files.Share.HideUnreadable.
	HideUnreadable bool
}

// ValidateShares checks the names and paths of all shares of a server.
func ValidateShares(shares []Share) error {
	const reservedCharacters = `"/\[]:|<>+=;,*?`
	for index, share := range shares {
		if share.Name == "" || len([]rune(share.Name)) > maxShareNameLength || strings.ContainsAny(share.Name, reservedCharacters) {
			return fmt.Errorf("share name %q must have 1 to %d characters and none of %s", share.Name, maxShareNameLength, reservedCharacters)
		}
		if strings.EqualFold(share.Name, pipeShareName) || findShare(shares, share.Name) != &shares[index] {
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

func findShare(shares []Share, name string) *Share {
	for index := range shares {
		if strings.EqualFold(shares[index].Name, name) {
			return &shares[index]
		}
	}
	return nil
}

// routingTable maps share names to attached volumes. It is immutable once it is in Server.routes.
type routingTable struct {
	shares     []Share
	serverGUID [16]byte
	// volumes has the attached volumes by name. soleVolume is set if there is exactly one.
	volumes    map[string]*Volume
	soleVolume *Volume
	// hasSeveralVolumes says that shares name more than one volume, attached or not.
	hasSeveralVolumes bool
	// attachDeadline is until when a request waits for a volume that is not attached.
	attachDeadline time.Time
	// replaced is closed when Server.routes has the next table.
	replaced chan struct{}
}

// hasShare reports whether a tree that was connected to share may go on using it.
func (t *routingTable) hasShare(share Share) bool {
	current := findShare(t.shares, share.Name)
	if current != nil {
		share.Comment = current.Comment
	}
	return current != nil && *current == share
}

// updateRoutesLocked replaces the table with a copy that change has edited. The caller holds s.routesMu.
func (s *Server) updateRoutesLocked(change func(*routingTable)) {
	previous := s.routes.Load()
	next := new(*previous)
	next.volumes, next.soleVolume, next.replaced = maps.Clone(previous.volumes), nil, make(chan struct{})
	change(next)
	if len(next.volumes) == 1 {
		next.soleVolume = slices.Collect(maps.Values(next.volumes))[0]
	}
	next.hasSeveralVolumes = slices.ContainsFunc(next.shares, func(share Share) bool { return share.Volume != next.shares[0].Volume })
	s.routes.Store(next)
	close(previous.replaced)
}

// ListShares returns the shares of all volumes.
func (s *Server) ListShares() []Share { return slices.Clone(s.routes.Load().shares) }

// SetShares replaces the shares of all volumes. A client with a handle in a share that is removed or changed
// loses its connection, so its unfinished saves there become cut-off saves. Other clients are not affected.
func (s *Server) SetShares(shares []Share) error {
	if err := ValidateShares(shares); err != nil {
		return err
	}
	s.routesMu.Lock()
	s.updateRoutesLocked(func(table *routingTable) { table.shares = slices.Clone(shares) })
	routes := s.routes.Load()
	s.routesMu.Unlock()
	var dropped []*connection
	for _, candidate := range s.listSessions() {
		dropped = append(dropped, candidate.unbindTrees(func(t *tree) bool { return !routes.hasShare(t.share) })...)
	}
	abortConnections(dropped)()
	return nil
}
