package scale

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/cloudsoda/go-smb2"
	"golang.org/x/sync/errgroup"

	"sitefs/testbed/cluster"
	"sitefs/testbed/link"
	"sitefs/testbed/smbclient"
	"sitefs/testbed/workload"
)

const (
	mebibyte = 1 << 20
	// requestDepth requests of 1 MiB are in flight per file, as with a Windows file copy.
	requestDepth = 4
)

// payloadFile is a file of incompressible bytes that can be generated again from its seed.
type payloadFile struct {
	path string
	size int64
	seed uint64
}

func newPayloadFile(path string, size int64) payloadFile {
	return payloadFile{path, size, rand.Uint64()}
}

// generateBlock returns the mebibyte with the given index, in buffer.
func (f payloadFile) generateBlock(buffer []byte, index int64) []byte {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], f.seed)
	binary.LittleEndian.PutUint64(seed[8:], uint64(index))
	buffer = buffer[:min(mebibyte, f.size-index*mebibyte)]
	_, _ = rand.NewChaCha8(seed).Read(buffer) // It cannot fail.
	return buffer
}

// visitBlocks calls visit for every block, requestDepth at a time and roughly in order.
func (f payloadFile) visitBlocks(visit func(block, scratch []byte, offset int64) error) error {
	var workers errgroup.Group
	var blockCount atomic.Int64
	for range min(requestDepth, 1+f.size/mebibyte) {
		workers.Go(func() error {
			buffer, scratch := make([]byte, min(mebibyte, f.size)), make([]byte, min(mebibyte, f.size))
			for index := blockCount.Add(1) - 1; index*mebibyte < f.size; index = blockCount.Add(1) - 1 {
				block := f.generateBlock(buffer, index)
				if err := visit(block, scratch[:len(block)], index*mebibyte); err != nil {
					return fmt.Errorf("%s at offset %d: %w", f.path, index*mebibyte, err)
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

func (f payloadFile) write(ctx context.Context, client *smbclient.Client) error {
	return f.writeAtRate(ctx, client, 0)
}

// writeAtRate writes as fast as it can if mebibytesPerSecond is 0.
func (f payloadFile) writeAtRate(ctx context.Context, client *smbclient.Client, mebibytesPerSecond int) error {
	startTime := time.Now()
	return client.Run(ctx, readyTimeout, func(share *smb2.Share) error {
		file, err := share.Create(f.path)
		if err != nil {
			return err
		}
		return errors.Join(f.visitBlocks(func(block, _ []byte, offset int64) error {
			if mebibytesPerSecond > 0 {
				workload.Sleep(ctx, time.Duration(offset/mebibyte+1)*time.Second/time.Duration(mebibytesPerSecond)-time.Since(startTime))
			}
			_, err := file.WriteAt(block, offset)
			return err
		}), file.Close())
	})
}

// verify reads the file and compares every byte.
func (f payloadFile) verify(ctx context.Context, client *smbclient.Client) error {
	return client.Run(ctx, readyTimeout, func(share *smb2.Share) error {
		file, err := share.Open(f.path)
		if err != nil {
			return err
		}
		return errors.Join(f.visitBlocks(func(block, scratch []byte, offset int64) error {
			return compareRange(file, block, scratch, offset)
		}), file.Close())
	})
}

func compareRange(file *smb2.File, expected, scratch []byte, offset int64) error {
	if count, err := file.ReadAt(scratch, offset); count < len(expected) {
		return fmt.Errorf("read %d of %d bytes: %w", count, len(expected), err)
	}
	if !bytes.Equal(scratch, expected) {
		return errors.New("content differs from what was saved")
	}
	return nil
}

// visitItems calls visit for every item, with one of clientCount new clients of a site.
func visitItems[T any](ctx context.Context, d *deployment, siteIndex, clientCount int, items []T, visit func(T, context.Context, *smbclient.Client) error) error {
	workers, ctx := errgroup.WithContext(ctx)
	var takenCount atomic.Int64
	for range min(clientCount, len(items)) {
		workers.Go(func() error {
			client := d.Description().NewClient(siteIndex)
			defer client.Close()
			for index := takenCount.Add(1) - 1; index < int64(len(items)); index = takenCount.Add(1) - 1 {
				if err := visit(items[index], ctx, client); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

// linkMeter measures the traffic of one site from its creation on.
type linkMeter struct {
	site      cluster.Site
	startTime time.Time
	start     link.Counters
}

func (d *deployment) startLinkMeter(ctx context.Context, siteIndex int) (*linkMeter, error) {
	meter := &linkMeter{site: d.Description().Sites[siteIndex], startTime: time.Now()}
	return meter, cluster.FetchJSON(ctx, meter.site.LinkCountersURL, &meter.start)
}

func (m *linkMeter) readCounters(ctx context.Context) (counters link.Counters, err error) {
	err = cluster.FetchJSON(ctx, m.site.LinkCountersURL, &counters)
	return link.Counters{SentBytes: counters.SentBytes - m.start.SentBytes, ReceivedBytes: counters.ReceivedBytes - m.start.ReceivedBytes}, err
}

// computeUsePercent returns how much of the link's capacity since the start fileBytes make up.
func (m *linkMeter) computeUsePercent(fileBytes int64) float64 {
	return 100 * m.site.LinkConfig().ComputeTransmitTime(fileBytes).Seconds() / time.Since(m.startTime).Seconds()
}

func (f payloadFile) generateAll() []byte {
	content := make([]byte, f.size)
	for offset := int64(0); offset < f.size; offset += mebibyte {
		f.generateBlock(content[offset:], offset/mebibyte)
	}
	return content
}
