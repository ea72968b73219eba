package workload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"time"

	"sitefs/testbed/smbclient"
)

// Worker holds one site's SMB sessions and performs a load's operations on them. It can run beside
// the gateway, so that file contents never cross the network between the testbed's machines.
// Its exported methods are remote procedures.
type Worker struct {
	ctx        context.Context
	smbAddress string
	clients    []*smbclient.Client
}

// ServeWorker serves one load on connection, against the gateway at smbAddress, until either ends.
func ServeWorker(ctx context.Context, connection io.ReadWriteCloser, smbAddress string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	worker, server := &Worker{ctx: ctx, smbAddress: smbAddress}, rpc.NewServer()
	if err := server.Register(worker); err != nil {
		return err
	}
	server.ServeConn(connection)
	Sessions{worker.clients}.Close()
	return nil
}

// ConnectRequest opens a Worker's sessions. The worker ignores the endpoint's address.
type ConnectRequest struct {
	Endpoint     smbclient.Endpoint
	SessionCount int
}

// Request is the argument of an operation, which uses only some of the fields.
type Request struct {
	SessionIndex int
	Path         string
	Style        SaveStyle
	Version      Version
	// Content, if not nil, is saved instead of the generated content of Version.
	Content *EditedContent
	// BytesPerSecond, unless 0, limits a save or a read.
	BytesPerSecond int64
	// Elapsed is the time since the acknowledgement at which a poll begins, and Timeout that at which it ends.
	Elapsed, Timeout, MinPollInterval time.Duration
}

// Result is the result of an operation.
type Result struct {
	// FailureKind is empty unless the operation failed, with FailureText as the reason.
	FailureKind ViolationKind
	FailureText string
	// Duration is measured at the worker.
	Duration time.Duration
	// FirstByteLead is the time from a read's first response to its end.
	FirstByteLead time.Duration
	Version       Version
	// HasSize, WasMissing and PollPause describe a poll. Its failure is that of its last stat.
	HasSize, WasMissing bool
	PollPause           time.Duration
}

func (r *Result) setError(err error) {
	switch {
	case err == nil:
		return
	case smbclient.IsNotFound(err):
		r.FailureKind = ViolationMissing
	case errors.Is(err, ErrWrongContent):
		r.FailureKind = ViolationWrongContent
	default:
		r.FailureKind = ViolationError
	}
	r.FailureText = err.Error()
}

func (r *Result) getError() error {
	if r.FailureKind == "" {
		return nil
	}
	return errors.New(r.FailureText)
}

// Connect must return before any other call.
func (w *Worker) Connect(request ConnectRequest, _ *Result) (err error) {
	request.Endpoint.Address = w.smbAddress
	w.clients, err = connectClients(w.ctx, request.Endpoint, request.SessionCount)
	return err
}

// runOperation fills result with the duration and the error of operation.
func (w *Worker) runOperation(request Request, result *Result, operation func(*smbclient.Client) error) error {
	if request.SessionIndex < 0 || request.SessionIndex >= len(w.clients) {
		return fmt.Errorf("session index is %d, expected 0 to %d", request.SessionIndex, len(w.clients)-1)
	}
	start := time.Now()
	result.setError(operation(w.clients[request.SessionIndex]))
	result.Duration = time.Since(start)
	return nil
}

// Save saves the content of request.Version.
func (w *Worker) Save(request Request, result *Result) error {
	return w.runOperation(request, result, func(client *smbclient.Client) error {
		content := PacedContent{w.ctx, request.Version, request.BytesPerSecond}
		if request.Content != nil {
			content.Content = request.Content
		}
		return WriteStream(w.ctx, client, request.Path, request.Style, content)
	})
}

// Read reads a file and checks every byte.
func (w *Worker) Read(request Request, result *Result) error {
	return w.runOperation(request, result, func(client *smbclient.Client) (err error) {
		var firstByteTime time.Time
		result.Version, firstByteTime, err = readPacedVersion(w.ctx, client, request.Path, request.BytesPerSecond)
		if err == nil {
			result.FirstByteLead = time.Since(firstByteTime)
		}
		return err
	})
}

// List lists a directory.
func (w *Worker) List(request Request, result *Result) error {
	return w.runOperation(request, result, func(client *smbclient.Client) error {
		_, err := List(w.ctx, client, request.Path)
		return err
	})
}

// Poll repeats a stat until the file has the size of request.Version, or until request.Timeout.
func (w *Worker) Poll(request Request, result *Result) error {
	acknowledgedAt := time.Now().Add(-request.Elapsed)
	return w.runOperation(request, result, func(client *smbclient.Client) (err error) {
		for {
			result.HasSize, err = HasFileSize(w.ctx, client, request.Path, request.Version.SizeBytes)
			result.WasMissing = result.WasMissing || smbclient.IsNotFound(err)
			pauseStart := time.Now()
			elapsed := pauseStart.Sub(acknowledgedAt)
			if result.HasSize || elapsed > request.Timeout || !Sleep(w.ctx, max(request.MinPollInterval, ComputePollInterval(elapsed))) {
				return err
			}
			result.PollPause = time.Since(pauseStart)
		}
	})
}
