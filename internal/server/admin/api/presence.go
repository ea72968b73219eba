package api

import (
	"fmt"
	"time"
)

// ListEditors lists who has a file, or the files beneath a directory, open for editing at any site.
const ListEditors Endpoint[PathRequest, []Editor] = "GET /api/v1/editors"

// Editor is a user who has a document open for editing on one computer.
type Editor struct {
	Path     string    `json:"path"`
	Site     string    `json:"site"`
	User     string    `json:"user"`
	Address  string    `json:"address"`
	OpenTime time.Time `json:"open_time"`
	// IsLocal is set if Site is the answering site.
	IsLocal bool `json:"is_local"`
	// IsWriter is set if a handle may write the document, and DeniesWriters if its share mode excludes another editor.
	IsWriter      bool `json:"is_writer"`
	DeniesWriters bool `json:"denies_writers"`
	// HasLockFile is set if the computer holds the application's lock file for the document.
	HasLockFile bool `json:"has_lock_file"`
}

// DescribeMode says how the document is held.
func (e Editor) DescribeMode() string {
	mode := "write"
	if e.DeniesWriters {
		mode = "exclusive write"
	}
	switch {
	case !e.IsWriter:
		return "lock file"
	case e.HasLockFile:
		return mode + ", lock file"
	}
	return mode
}

// Describe names the user and the computer.
func (e Editor) Describe() string { return fmt.Sprintf("%s at %s (%s)", e.User, e.Site, e.Address) }
