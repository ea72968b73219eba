package transport

import (
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/bandwidth"
	"sitefs/testbed/link"
)

// simulationStep is the mean interval at which a simulated host runs, like the resolution of Go's timers.
const simulationStep = time.Millisecond

// delayLine runs its events in the order of adding, each no earlier than its time.
type delayLine []delayedEvent

type delayedEvent struct {
	dueAt time.Time
	run   func()
}

func (l *delayLine) runDueEvents() {
	for len(*l) > 0 && !(*l)[0].dueAt.After(time.Now()) {
		event := (*l)[0]
		*l = (*l)[1:]
		event.run()
	}
}

// simulatedSession is the UDP paths of both ends of a session, without goroutines, sockets or encryption.
type simulatedSession struct {
	sender, receiver *Session
	uplink, downlink delayLine
	// onDelivered has a function for each stream whose message is on its way.
	onDelivered map[uint64]func()
}

type simulationCounters struct {
	sessionBytes, cubicBytes     int
	sentCallCount, lostCallCount int
	// saveDelays are the times above the floor.
	saveDelays []time.Duration
}

// simulation runs sessions, CUBIC connections and a call over one link, in virtual time. Its seed decides the result.
type simulation struct {
	t                *testing.T
	random           *rand.Rand
	uplink, downlink link.Bottleneck
	counters         simulationCounters
	// With meanPause, the sessions' packets wait for pauses of a router, which then passes them on all at once.
	meanPause, meanPauseInterval time.Duration
	pauseStart, pauseEnd         time.Time
	// tasks run at each step, in random order.
	tasks       []func()
	batchBuffer [maxSegmentedBytes]byte
}

func runSimulation(t *testing.T, config link.Config, seed uint64, run func(*simulation)) {
	synctest.Test(t, func(t *testing.T) {
		random := rand.New(rand.NewPCG(seed, 0))
		run(&simulation{t: t, random: random, uplink: link.Bottleneck{Config: config, Random: random}, downlink: link.Bottleneck{Config: config, Random: random}})
	})
}

func (s *simulation) runFor(duration time.Duration) {
	for endTime := time.Now().Add(duration); time.Now().Before(endTime); {
		for _, index := range s.random.Perm(len(s.tasks)) {
			time.Sleep(time.Duration(2 * s.random.Float64() * float64(simulationStep) / float64(len(s.tasks))))
			s.tasks[index]()
		}
	}
}

func (s *simulation) addSession() *simulatedSession {
	session := &simulatedSession{onDelivered: map[uint64]func(){}}
	for _, end := range []**Session{&session.sender, &session.receiver} {
		*end = newSession(sessionKeys{}, bandwidth.NewLimits(0, 0))
		(*end).udp.socket, (*end).udp.peer, (*end).udp.drawJitter = &socket{}, &net.UDPAddr{}, s.random.Float64
	}
	session.receiver.accept = func(stream *Stream) {
		session.onDelivered[stream.id]()
		delete(session.onDelivered, stream.id)
		delete(session.receiver.streams, stream.id)
	}
	s.tasks = append(s.tasks, func() {
		session.uplink.runDueEvents()
		session.downlink.runDueEvents()
		s.transmit(session.sender, session.receiver, &s.uplink, &session.uplink)
		s.transmit(session.receiver, session.sender, &s.downlink, &session.downlink)
	})
	return session
}

func (s *simulation) transmit(source, target *Session, bottleneck *link.Bottleneck, line *delayLine) {
	for isFull := true; isFull; {
		batch := datagramBatch{data: s.batchBuffer[:0]}
		source.udp.fillBatch(&batch, source.getTime())
		isFull, batch.data = !batch.hasRoom(), slices.Clone(batch.data)
		for _, sizeBytes := range batch.sizes {
			number, body := source.udp.sender.getNextNumber()-uint64(len(batch.sizes)), batch.data[datagramHeaderBytes:sizeBytes-tagBytes]
			batch.data, batch.sizes = batch.data[sizeBytes:], batch.sizes[1:]
			if dueAt, isDelivered := bottleneck.AdmitPacket(len(body)+datagramOverheadBytes, s.getAdmissionTime()); isDelivered {
				*line = append(*line, delayedEvent{dueAt, func() {
					if err := target.udp.receive(number, body, target.udp.socket, target.udp.peer, target.getTime()); err != nil {
						require.NoError(s.t, err)
					}
				}})
			}
		}
	}
}

func (s *simulation) getAdmissionTime() time.Time {
	now := time.Now()
	if s.meanPause > 0 && now.After(s.pauseEnd) {
		s.pauseStart = now.Add(time.Duration(s.random.ExpFloat64() * float64(s.meanPauseInterval)))
		s.pauseEnd = s.pauseStart.Add(time.Duration(s.random.ExpFloat64() * float64(s.meanPause)))
	}
	if now.After(s.pauseStart) && now.Before(s.pauseEnd) {
		return s.pauseEnd
	}
	return now
}

var simulatedContent [4 << 20]byte

func (s *simulatedSession) sendMessage(sizeBytes int, workBytes int64, onDelivered func()) {
	s.sender.lastStreamID++
	s.onDelivered[s.sender.lastStreamID] = onDelivered
	s.sender.outbox.add(&outgoingMessage{header: messageHeader{streamID: s.sender.lastStreamID}, data: simulatedContent[:sizeBytes]}, workBytes)
}

// addBacklog adds a session that always has more to send.
func (s *simulation) addBacklog() *simulatedSession {
	const messageBytes = maxDataShards * fullShardBytes
	session := s.addSession()
	s.tasks = append(s.tasks, func() {
		for len(session.sender.outbox.queue) < 32 {
			session.sendMessage(messageBytes, 0, func() { s.counters.sessionBytes += messageBytes })
		}
	})
	return session
}

// addSaves adds a session that sends files of log-normal sizes at random times, at 16% of the link's rate.
func (s *simulation) addSaves() {
	const filesPerSecond, sigma = 14, 2
	session, config, nextTime := s.addSession(), s.uplink.Config, time.Now()
	random := rand.New(rand.NewPCG(s.random.Uint64(), 0))
	meanBytes := 0.16 * float64(config.BitsPerSecond) / 8 / filesPerSecond
	s.tasks = append(s.tasks, func() {
		for ; !nextTime.After(time.Now()); nextTime = nextTime.Add(time.Duration(random.ExpFloat64() / filesPerSecond * float64(time.Second))) {
			sizeBytes := 1 + int(meanBytes*min(math.Exp(sigma*random.NormFloat64()-sigma*sigma/2), 430))
			floorTime, remainingCount := time.Now().Add(config.RoundTrip/2+config.ComputeTransmitTime(int64(sizeBytes))), 0
			for offset := 0; offset < sizeBytes; offset += len(simulatedContent) {
				remainingCount++
				session.sendMessage(min(sizeBytes-offset, len(simulatedContent)), int64(offset), func() {
					if remainingCount--; remainingCount == 0 {
						s.counters.saveDelays = append(s.counters.saveDelays, time.Since(floorTime))
					}
				})
			}
		}
	})
}

func getPercentile(durations []time.Duration, percent int) time.Duration {
	return slices.Sorted(slices.Values(durations))[len(durations)*percent/100]
}

// addCubic adds a TCP connection in the congestion avoidance of RFC 9438, which learns of a loss after a round trip.
func (s *simulation) addCubic() {
	const packetBytes, beta, cubicConstant, renoIncrease = 1500, 0.7, 0.4, 0.53
	var acknowledgements delayLine
	var lossTime time.Time
	window, renoWindow, maxWindow, inFlightCount, roundTrip := 10.0, 0.0, 0.0, 0.0, s.uplink.Config.RoundTrip
	handleOutcome := func(sendTime time.Time, isDelivered bool) {
		if inFlightCount--; isDelivered {
			s.counters.cubicBytes += packetBytes
		}
		switch {
		case sendTime.Before(lossTime):
		case !isDelivered:
			maxWindow, lossTime = window, time.Now()
			window = max(beta*window, 2)
			renoWindow = window
		case lossTime.IsZero():
			window++
		default:
			renoWindow += renoIncrease / window
			offset := time.Since(lossTime).Seconds() - math.Cbrt(maxWindow*(1-beta)/cubicConstant)
			window = max(renoWindow, maxWindow+cubicConstant*offset*offset*offset)
		}
	}
	s.tasks = append(s.tasks, func() {
		for acknowledgements.runDueEvents(); inFlightCount < window; inFlightCount++ {
			sendTime := time.Now()
			dueAt, isDelivered := s.uplink.AdmitPacket(packetBytes, sendTime)
			if !isDelivered {
				dueAt = sendTime.Add(roundTrip / 2)
			}
			acknowledgements = append(acknowledgements, delayedEvent{dueAt.Add(roundTrip / 2), func() { handleOutcome(sendTime, isDelivered) }})
		}
	})
}

// addCall adds a flow of 200 packets a second, with 2% of the link's rate but at most 1,200 bytes each.
func (s *simulation) addCall() {
	const interval = 5 * time.Millisecond
	nextTime := time.Now()
	s.tasks = append(s.tasks, func() {
		for ; !nextTime.After(time.Now()); nextTime = nextTime.Add(interval) {
			s.counters.sentCallCount++
			if _, isDelivered := s.uplink.AdmitPacket(int(min(s.uplink.Config.BitsPerSecond/80_000, 1200)), time.Now()); !isDelivered {
				s.counters.lostCallCount++
			}
		}
	})
}
