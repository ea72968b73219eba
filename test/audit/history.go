package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"
)

const historyFormatVersion = 1

// Kinds of operation.
const (
	kindRead            = "read"
	kindList            = "list"
	kindSave            = "save"
	kindDelete          = "delete"
	kindRenameDirectory = "rename-directory"
)

// Results of an operation. Only resultOK acknowledges a change.
const (
	resultOK           = "ok"
	resultNotFound     = "not-found"
	resultExists       = "exists"
	resultEmpty        = "empty"
	resultCorrupt      = "corrupt"
	resultDiskFull     = "disk-full"
	resultError        = "error"        // The gateway answered with another status.
	resultDisconnected = "disconnected" // No answer: a change may or may not have happened.
)

// Save styles.
const (
	styleRename  = "rename"   // Write a temporary file and rename it over the original.
	styleInPlace = "in-place" // Truncate and write.
	styleBackup  = "backup"   // Write a temporary file, rename the original to .bak, rename the temporary file.
	styleDelete  = "delete"   // Write a temporary file, delete the original, rename the temporary file.
	styleFlush   = "flush"    // Truncate, write and flush, and close later. The flush acknowledges it.
	styleCreate  = "create"   // Create exclusively and write.
)

// operation is what one client sent and got back. All times come from the recorder's clock.
type operation struct {
	Kind, Site, File, Result string
	Start, End               time.Time
	// Session identifies the SMB client GUID within Site, from 1. All sessions have the same address.
	Session int `json:",omitzero"`
	// Version is the version read, or the new ID of a save or delete. It exceeds all of Parents.
	Version uint64 `json:",omitzero"`
	// Parents are the version that the client loaded and its own failed attempts at this save.
	Parents []uint64  `json:",omitzero"`
	Loaded  time.Time `json:",omitzero"`
	Style   string    `json:",omitzero"`
	Size    int       `json:",omitzero"`
	Detail  string    `json:",omitzero"`
	// IdleTime is how long the client kept its handle open without sending a request.
	IdleTime time.Duration `json:",omitzero"`
	// HasOldPath marks a listing that found its directory only under the large directory's old name.
	HasOldPath bool `json:",omitzero"`
}

// finalFile is one file at one site after the run. Result is empty if the site only listed it.
type finalFile struct {
	Size    int64
	Result  string `json:",omitzero"`
	Version uint64 `json:",omitzero"`
}

// history is the recorder's output and the checker's input.
type history struct {
	FormatVersion int
	Operations    []operation
	// FinalTrees maps a site and a path to the file found there.
	FinalTrees map[string]map[string]finalFile
	// FillSite is the site whose journal of JournalBytes the run tried to fill.
	FillSite     string
	JournalBytes int
	// SkippedArrivals counts the arrivals that found no free session or file.
	SkippedArrivals int64
}

// fault is one line of the fault log. The node "store" means the whole store.
type fault struct {
	Node, Action string
	Start, End   time.Time
}

func writeHistory(path string, recorded *history) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor := gzip.NewWriter(file)
	return errors.Join(json.NewEncoder(compressor).Encode(recorded), compressor.Close(), file.Close())
}

func readHistory(path string) (*history, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	recorded := &history{}
	if err := json.NewDecoder(decompressor).Decode(recorded); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if recorded.FormatVersion != historyFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, recorded.FormatVersion, historyFormatVersion)
	}
	return recorded, nil
}

func readFaults(path string) ([]fault, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var faults []fault
	for decoder := json.NewDecoder(file); ; {
		var next fault
		if err := decoder.Decode(&next); errors.Is(err, io.EOF) {
			return faults, nil
		} else if err != nil {
			return nil, fmt.Errorf("read fault %d of %s: %w", len(faults)+1, path, err)
		}
		faults = append(faults, next)
	}
}
