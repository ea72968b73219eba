// Package checker records what SMB clients send and receive while a cluster
// fails at random, and checks that history against the five promises:
//
//	P1 an acknowledged save is durable
//	P2 colliding saves are both kept, and only those
//	P3 changes appear within 30 seconds, in order and whole
//	P4 a site sees its own saves at once
//	P5 during an outage, cached reads and saves succeed and other reads fail quickly
//
// Every save has unique content and names the version that its editor loaded, so
// the versions of a file form a tree. Check is a pure function of the History.
package checker

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"sitefs/testbed/cluster"
	"sitefs/testbed/workload"
)

const historyFormatVersion = 1

// OperationKind is what a client did.
type OperationKind string

// The recorded operations.
const (
	KindRead OperationKind = "read"
	KindSave OperationKind = "save"
)

// Outcome is what a client got back.
type Outcome string

// A save with any outcome other than OutcomeOK may or may not have taken effect.
const (
	OutcomeOK           Outcome = "ok"
	OutcomeNotFound     Outcome = "not_found"
	OutcomeWrongContent Outcome = "wrong_content"
	OutcomeDiskFull     Outcome = "disk_full"
	// OutcomeRefused is any other error status.
	OutcomeRefused      Outcome = "refused"
	OutcomeDisconnected Outcome = "disconnected"
)

// Operation is one whole read or save of a file.
type Operation struct {
	Kind    OperationKind `json:"kind"`
	Site    string        `json:"site"`
	Path    string        `json:"path"`
	Start   time.Time     `json:"start"`
	End     time.Time     `json:"end"`
	Outcome Outcome       `json:"outcome"`
	// Version is the ID of the content read or saved.
	Version uint64 `json:"version,omitempty"`
	// Parent is the version that a save is an edit of, or 0 for a new file.
	Parent uint64             `json:"parent,omitempty"`
	Style  workload.SaveStyle `json:"style,omitempty"`
	Error  string             `json:"error,omitempty"`
	// LastResponse is when the connection of a disconnected operation last received a byte.
	LastResponse time.Time `json:"last_response,omitzero"`
}

// ActionPowerLoss is the Action of a fault that does not close the node's connections.
const ActionPowerLoss = "power-loss"

// WholeStore is the Node of a fault that makes the store unreachable for every site.
const WholeStore = cluster.WholeStore

// Fault is the period from a fault's injection until its node answered again.
type Fault struct {
	Node   string    `json:"node"`
	Action string    `json:"action"`
	Start  time.Time `json:"start"`
	End    time.Time `json:"end"`
}

// FinalFile is one name at one site after the cluster has settled.
type FinalFile struct {
	SizeBytes int64 `json:"size_bytes"`
	// Version is 0 where the file was listed but not read.
	Version uint64 `json:"version,omitempty"`
	Error   string `json:"error,omitempty"`
}

// History is the record of one run.
type History struct {
	FormatVersion int         `json:"format_version"`
	Operations    []Operation `json:"operations"`
	Probes        []*Probe    `json:"probes,omitempty"`
	// HasFaultLog is false if Faults is incomplete. Time limits and availability are then not checked.
	HasFaultLog bool    `json:"has_fault_log"`
	Faults      []Fault `json:"faults"`
	// Final maps site and path to the final state. Temporary files are included.
	Final map[string]map[string]FinalFile `json:"final"`
	// SettleSeconds is how long the sites took to agree after the last operation and fault.
	SettleSeconds float64 `json:"settle_seconds"`
	// NodeFailures are the nodes that crashed or did not recover.
	NodeFailures []string `json:"node_failures"`
	// CorruptionReports are the lines in which nodes logged corrupt data. Only a check with edits collects them.
	CorruptionReports []string `json:"corruption_reports,omitempty"`
}

// WriteFile stores the history as JSON.
func (h *History) WriteFile(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(file).Encode(h), file.Close())
}

// ReadHistory reads a file written by WriteFile.
func ReadHistory(path string) (*History, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var history History
	if err := json.Unmarshal(data, &history); err != nil {
		return nil, fmt.Errorf("parse %s: %w", path, err)
	}
	if history.FormatVersion != historyFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, history.FormatVersion, historyFormatVersion)
	}
	return &history, nil
}

// AddFaultLog adds the faults that another tool injected, one JSON Fault per line of path.
func (h *History) AddFaultLog(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	for decoder := json.NewDecoder(bufio.NewReader(file)); decoder.More(); {
		var fault Fault
		if err := decoder.Decode(&fault); err != nil {
			return fmt.Errorf("parse %s: %w", path, err)
		}
		if fault.Node == "" || fault.Start.IsZero() || fault.End.Before(fault.Start) {
			return fmt.Errorf("%s has fault %+v, expected a node, a start and an end that is not before it", path, fault)
		}
		h.Faults = append(h.Faults, fault)
	}
	h.HasFaultLog = true
	return nil
}
