package smb

import (
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/server/smb/files"
)

// ListWriters returns the connected opens that may write a file.
func (s *Server) ListWriters() []files.Writer { return s.files.ListWriters() }

// HasSession reports whether the user of client is logged on from its device.
func (s *Server) HasSession(client vfs.Client) bool { return s.files.HasSession(client) }
