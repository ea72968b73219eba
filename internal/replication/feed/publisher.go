package feed

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"sitefs/internal/platform"
	"sitefs/internal/storage/record"
)

const (
	// MaxRecordBytes bounds one published record.
	MaxRecordBytes = 4 << 20
	// maxUnappliedBytes is the amount of published records beyond which Publish waits.
	maxUnappliedBytes = 4 << 20
)

// publisher numbers a gateway's submissions and holds them until they are applied. Every path to
// the feed starts from the first unapplied one, and the apply function drops repetitions.
type publisher struct {
	client *Client
	// changed is broadcast when records are added or applied.
	changed *platform.Signal

	mu          sync.Mutex
	writerID    uint64              // Changed only by the task that calls dropApplied.
	queue       []*queuedSubmission // Consecutive numbers, ending at lastNumber.
	queuedBytes int
	lastNumber  uint64
	// sealedNumber is the last number that has been handed out. Later submissions may still grow.
	sealedNumber uint64
}

type queuedSubmission struct {
	*record.Submission
	sizeBytes int
	time      time.Time
	applied   platform.Event
}

func newPublisher(client *Client) *publisher {
	return &publisher{client: client, writerID: platform.NewID(client.runtime), changed: platform.NewSignal(client.runtime)}
}

// Publish returns once records are sequenced, in order, and applied locally. It retries until ctx
// ends, after which they may still be sequenced. Concurrent calls share submissions.
func (c *Client) Publish(ctx context.Context, records ...*record.Record) error {
	if len(records) == 0 {
		return nil
	}
	sizes := make([]int, len(records))
	for index, change := range records {
		// Marshaling also rejects invalid UTF-8, which would otherwise block every later record.
		data, err := proto.Marshal(change)
		if err != nil {
			return fmt.Errorf("encode feed record: %w", err)
		}
		if sizes[index] = len(data) + 1; len(data) > MaxRecordBytes {
			return fmt.Errorf("feed record has %d bytes, expected at most %d", len(data), MaxRecordBytes)
		}
	}
	var applied platform.Event
	p := c.publisher
	err := p.changed.WaitUntil(ctx, withLock(&p.mu, func() bool {
		if p.queuedBytes < maxUnappliedBytes {
			applied = p.enqueue(records, sizes)
		}
		return applied != nil
	}))
	if err != nil {
		return err
	}
	p.changed.Broadcast()
	c.outgoing.Broadcast()
	c.follower.pollRequested.Broadcast()
	return applied.Wait(ctx)
}

// enqueue returns the event of the last record. The caller holds mu.
func (p *publisher) enqueue(records []*record.Record, sizes []int) platform.Event {
	c := p.client
	for index, change := range records {
		if p.lastNumber == p.sealedNumber || p.queue[len(p.queue)-1].sizeBytes >= c.tuning.MaxBatchBytes/4 {
			p.lastNumber++
			submission := &record.Submission{WriterId: p.writerID, Number: p.lastNumber, Site: c.config.Site}
			p.queue = append(p.queue, &queuedSubmission{Submission: submission, time: c.runtime.Now(), applied: c.runtime.NewEvent()})
		}
		last := p.queue[len(p.queue)-1]
		last.Records = append(last.Records, change)
		last.sizeBytes += sizes[index]
		p.queuedBytes += sizes[index]
	}
	return p.queue[len(p.queue)-1].applied
}

// sealAfter returns the unapplied submissions after number, stopping once they reach maxBytes.
func (p *publisher) sealAfter(number uint64, maxBytes int) (submissions []*record.Submission) {
	p.mu.Lock()
	defer p.mu.Unlock()
	unsentCount := min(p.lastNumber-number, uint64(len(p.queue)))
	for _, queued := range p.queue[uint64(len(p.queue))-unsentCount:] {
		submissions, p.sealedNumber = append(submissions, queued.Submission), max(p.sealedNumber, queued.Number)
		if maxBytes -= queued.sizeBytes; maxBytes <= 0 {
			break
		}
	}
	return submissions
}

// dropApplied completes the submissions that the state machine has applied.
func (p *publisher) dropApplied() {
	appliedNumber := p.client.config.State.LastApplied(p.writerID)
	if p.renumberIfForgotten(appliedNumber) {
		p.client.resendSubmissions()
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	count := 0
	for ; count < len(p.queue) && p.queue[count].Number <= appliedNumber; count++ {
		p.queuedBytes -= p.queue[count].sizeBytes
		p.queue[count].applied.Set()
	}
	if count > 0 {
		p.queue = slices.Delete(p.queue, 0, count)
		p.changed.Broadcast()
	}
}

// renumberIfForgotten starts again as a new writer if the state no longer knows this one. The state
// remembers only the latest writers of each site name, which two gateways may share by mistake.
func (p *publisher) renumberIfForgotten(appliedNumber uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if appliedNumber >= p.lastNumber-uint64(len(p.queue)) {
		return false
	}
	p.writerID, p.lastNumber, p.sealedNumber = platform.NewID(p.client.runtime), uint64(len(p.queue)), uint64(len(p.queue))
	for index, queued := range p.queue {
		queued.Submission = &record.Submission{WriterId: p.writerID, Number: uint64(index + 1), Site: queued.Site, Records: queued.Records}
	}
	return true
}

func (p *publisher) getQueuedBytes() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.queuedBytes
}

// getOldestAge returns how long the first unapplied submission has waited, if there is one.
func (p *publisher) getOldestAge() (age time.Duration, isWaiting bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.queue) == 0 {
		return 0, false
	}
	return p.client.runtime.Now().Sub(p.queue[0].time).Abs(), true
}

// waitForSubmission returns once there is an unapplied submission.
func (p *publisher) waitForSubmission(ctx context.Context) error {
	return p.changed.WaitUntil(ctx, func() bool { return p.getQueuedBytes() > 0 })
}
