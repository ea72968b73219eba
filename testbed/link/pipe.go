package link

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Pipe is one direction of a packet link: a Bottleneck and a delay line.
// Jitter does not reorder packets. Its methods are safe for concurrent use.
type Pipe struct {
	timer        *preciseTimer
	offeredBytes atomic.Int64

	mu         sync.Mutex
	bottleneck Bottleneck
	// inFlight is delivered in order, so a packet also waits for the jitter of those before it.
	inFlight []delayedPacket
}

type delayedPacket struct {
	data       []byte
	deliveryAt time.Time
	// next, if set, receives the packet instead of the deliver function.
	next *Pipe
}

// NewPipe returns a pipe that calls deliver, from one goroutine, with the packets that have arrived.
func NewPipe(config Config, deliver func(packets [][]byte)) (*Pipe, error) {
	timer, err := newPreciseTimer()
	if err != nil {
		return nil, err
	}
	p := &Pipe{bottleneck: Bottleneck{Config: config, Random: rand.New(rand.NewPCG(rand.Uint64(), 0))}, timer: timer}
	go func() {
		for timer.wait() {
			var arrived [][]byte
			for _, packet := range p.takeDuePackets() {
				if packet.next != nil {
					packet.next.Send(packet.data)
				} else {
					arrived = append(arrived, packet.data)
				}
			}
			deliver(arrived)
		}
	}()
	return p, nil
}

// Send queues a copy of packet, or drops it.
func (p *Pipe) Send(packet []byte) { p.sendTo(nil, packet) }

func (p *Pipe) sendTo(next *Pipe, packet []byte) {
	p.offeredBytes.Add(int64(len(packet)))
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	deliveryAt, isDelivered := p.bottleneck.AdmitPacket(len(packet), now)
	if !isDelivered {
		return
	}
	p.inFlight = append(p.inFlight, delayedPacket{slices.Clone(packet), deliveryAt, next})
	if len(p.inFlight) == 1 {
		p.timer.reset(max(deliveryAt.Sub(now), 1))
	}
}

func (p *Pipe) takeDuePackets() []delayedPacket {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := time.Now()
	dueCount := slices.IndexFunc(p.inFlight, func(packet delayedPacket) bool { return packet.deliveryAt.After(now) })
	if dueCount < 0 {
		dueCount = len(p.inFlight)
	} else {
		p.timer.reset(max(p.inFlight[dueCount].deliveryAt.Sub(now), bulkWakeInterval))
	}
	due := p.inFlight[:dueCount]
	p.inFlight = p.inFlight[dueCount:]
	return due
}

// SetRate changes the rate of the bottleneck.
func (p *Pipe) SetRate(bitsPerSecond int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.bottleneck.Config.BitsPerSecond = bitsPerSecond
}

// Close drops the packets in flight.
func (p *Pipe) Close() { p.timer.close() }
