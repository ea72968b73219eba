package largesave

import (
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cloudsoda/go-smb2"

	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	// transferTimeout bounds one save, and the wait for it at the reader.
	transferTimeout = 30 * time.Minute
	headerBytes     = 4096
	// readDepth requests of 1 MiB are in flight, as from a desktop client.
	readDepth = 4
)

// headerLastContent writes the first headerBytes of content at the end. Its output must be an io.WriterAt.
type headerLastContent struct{ content io.WriterTo }

func (c headerLastContent) WriteTo(output io.Writer) (int64, error) {
	writer := &headerWithholder{body: io.NewOffsetWriter(output.(io.WriterAt), headerBytes)}
	byteCount, err := c.content.WriteTo(writer)
	if err == nil {
		_, err = output.(io.WriterAt).WriteAt(writer.header, 0)
	}
	return byteCount, err
}

type headerWithholder struct {
	header []byte
	body   io.Writer
}

func (w *headerWithholder) Write(data []byte) (int, error) {
	withheldCount := min(headerBytes-len(w.header), len(data))
	w.header = append(w.header, data[:withheldCount]...)
	byteCount, err := w.body.Write(data[withheldCount:])
	return withheldCount + byteCount, err
}

// readResult describes the read of one version.
type readResult struct {
	firstByteTime, endTime time.Time
	// oldOpenCount opens got the previous version.
	oldOpenCount int
}

// readVersion opens filePath until it has expected instead of previous, and then reads and checks all of it.
// With pollsSize it opens the file only once a stat has the expected size.
func readVersion(ctx context.Context, client *smbclient.Client, filePath string, expected, previous workload.Version, bytesPerSecond int64, pollsSize bool) (result readResult, err error) {
	err = client.Run(ctx, transferTimeout, func(share *smb2.Share) error {
		for start := time.Now(); ; workload.Sleep(ctx, max(2*time.Millisecond, time.Since(start)/200)) {
			var err error
			hasSize := !pollsSize
			if pollsSize {
				hasSize, err = workload.HasFileSize(ctx, client, filePath, expected.SizeBytes)
			}
			if hasSize {
				err = result.readFile(ctx, share, filePath, expected, previous, bytesPerSecond)
			}
			if isAwaited := previous.ID == 0 && smbclient.IsNotFound(err); err != nil && !isAwaited || !result.endTime.IsZero() {
				return err
			}
			if time.Since(start) > transferTimeout {
				return fmt.Errorf("version %d did not appear within %s", expected.ID, transferTimeout)
			}
		}
	})
	return result, err
}

// readFile sets endTime unless the file has the previous version.
func (r *readResult) readFile(ctx context.Context, share *smb2.Share, filePath string, expected, previous workload.Version, bytesPerSecond int64) error {
	file, err := share.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	id, err := workload.ReadVersionID(file)
	if err != nil {
		return err
	} else if id == previous.ID && id != 0 {
		r.oldOpenCount++
		return nil
	}
	r.firstByteTime = time.Now()
	reader := &readAhead{file: file}
	defer reader.waitForRequests()
	actual, err := workload.IdentifyPacedStream(ctx, reader, bytesPerSecond)
	if r.endTime = time.Now(); err == nil && actual != expected {
		err = fmt.Errorf("%w: read version %d, expected %d", workload.ErrWrongContent, actual.ID, expected.ID)
	}
	return err
}

// readAhead reads file in order, with readDepth requests in flight.
type readAhead struct {
	file       io.ReaderAt
	nextOffset int64
	requests   []chan readResponse
	current    readResponse
}

type readResponse struct {
	buffer, unread []byte
	err            error
}

func (r *readAhead) Read(output []byte) (int, error) {
	if len(r.current.unread) == 0 && r.current.err == nil {
		if r.current.buffer != nil {
			r.startRequest(r.current.buffer)
		}
		for len(r.requests) < readDepth {
			r.startRequest(make([]byte, mebibyte))
		}
		r.current, r.requests = <-r.requests[0], slices.Delete(r.requests, 0, 1)
	}
	if len(r.current.unread) == 0 {
		return 0, r.current.err
	}
	byteCount := copy(output, r.current.unread)
	r.current.unread = r.current.unread[byteCount:]
	return byteCount, nil
}

// waitForRequests must precede the end of the share's context. If go-smb2 cancels a request during its write, each later
// send takes the previous one's result and reuses the encoding buffer too early. Concurrent requests then repeat
// a message ID, and the server ends the connection.
func (r *readAhead) waitForRequests() {
	for _, response := range r.requests {
		<-response
	}
	r.requests = nil
}

func (r *readAhead) startRequest(buffer []byte) {
	response, offset := make(chan readResponse, 1), r.nextOffset
	r.requests, r.nextOffset = append(r.requests, response), offset+mebibyte
	go func() {
		byteCount, err := r.file.ReadAt(buffer, offset)
		if err == nil && byteCount < len(buffer) { // go-smb2 reports no error at the end of the file.
			err = io.EOF
		}
		response <- readResponse{buffer, buffer[:byteCount], err}
	}()
}
