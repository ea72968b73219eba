package transport

import (
	"bytes"
	"crypto/tls"
	"net"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"sitefs/internal/platform/bandwidth"
	"sitefs/internal/platform/priority"
)

// transferRun passes run through the wire format to in.
func transferRun(t require.TestingT, run shardRun, in *inbox) (message []byte, isComplete bool) {
	var sent, received frame
	run.fillFrame(&sent)
	require.NoError(t, received.parse(appendFrame(nil, &sent)))
	message, isComplete, err := in.addShards(&received)
	require.NoError(t, err)
	return message, isComplete
}

func TestEveryLossPatternDeliversTheMessageOnce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := newRandomBytes(rapid.IntRange(0, 200_000).Draw(t, "size"))
		repairCount := rapid.IntRange(0, 4).Draw(t, "repair count")
		out, in := outbox{}, inbox{messages: map[uint64]*incomingMessage{}}
		out.add(&outgoingMessage{data: expected}, 0)
		deliveryCount := 0
		for out.peek() != nil {
			run := out.take(rapid.IntRange(1, maxFrameShards).Draw(t, "run length"), func(int) int { return repairCount })
			outcome := rapid.SampledFrom([]string{"acknowledged", "lost", "acknowledgement lost"}).Draw(t, "outcome")
			if outcome != "lost" {
				if actual, isComplete := transferRun(t, run, &in); isComplete {
					require.True(t, bytes.Equal(expected, actual))
					deliveryCount++
				}
			}
			if outcome == "acknowledged" {
				out.acknowledge(run)
			} else {
				out.markLost(run)
			}
		}
		require.Equal(t, 1, deliveryCount)
		require.Empty(t, out.unfinished)
	})
}

func TestRepairShardsReplaceARetransmission(t *testing.T) {
	const dataCount, repairCount = 10, 2
	expected := newRandomBytes(dataCount*fullShardBytes - 7)
	out, in := outbox{}, inbox{messages: map[uint64]*incomingMessage{}}
	out.add(&outgoingMessage{data: expected}, 0)
	var actual []byte
	for index := range dataCount + repairCount {
		if run := out.take(1, func(int) int { return repairCount }); index == 3 || index == dataCount-1 {
			out.markLost(run)
		} else {
			actual, _ = transferRun(t, run, &in)
		}
	}
	require.Nil(t, out.peek())
	require.Equal(t, expected, actual)
}

func TestRepairCountFollowsLoss(t *testing.T) {
	for _, test := range []struct {
		dataCount int
		lossRate  float64
		expected  int
	}{{1, 0, 1}, {64, 0, 2}, {64, 0.001, 2}, {1, 0.01, 2}, {64, 0.01, 5}, {64, 0.9, maxRepairShards}} {
		assert.Equal(t, test.expected, countRepairShards(test.dataCount, test.lossRate), "%+v", test)
	}
}

func TestOutboxServesControlThenLeastWork(t *testing.T) {
	var out outbox
	add := func(name string, flags uint64, workBytes int64) {
		out.add(&outgoingMessage{header: messageHeader{flags: flags}, data: []byte(name)}, workBytes)
	}
	add("first backlog", 0, 2*priority.BackgroundBytes)
	add("second backlog", 0, priority.BackgroundBytes)
	add("large", 0, 50<<20)
	add("small", 0, 0)
	add("first control", flagControl, 1<<20)
	add("second control", flagControl, 0)
	var order []string
	for out.peek() != nil {
		order = append(order, string(out.take(1, func(int) int { return 0 }).block.message.data))
	}
	require.Equal(t, []string{"first control", "second control", "small", "large", "first backlog", "second backlog"}, order)
}

func TestOldestMessageDoesNotStarve(t *testing.T) {
	var out outbox
	backlog := &outgoingMessage{data: make([]byte, 10*fullShardBytes)}
	out.add(backlog, priority.BackgroundBytes)
	for range 10 * ageingPeriod {
		require.True(t, backlog.isQueued)
		out.add(&outgoingMessage{}, 0)
		out.take(1, func(int) int { return 0 })
	}
	require.False(t, backlog.isQueued)
}

func TestPacketWindowRefusesReplays(t *testing.T) {
	var window packetWindow
	for _, step := range []struct {
		number uint64
		isNew  bool
	}{{1, true}, {1, false}, {3, true}, {2, true}, {2, false}, {windowPackets + 2, true}, {windowPackets + 1, true}, {2, false}, {3, false}, {4, true}} {
		assert.Equal(t, step.isNew, window.add(step.number), "packet %d", step.number)
	}
}

// FuzzReceiveFrames gives a session frames that an authenticated peer could send, on both paths.
func FuzzReceiveFrames(f *testing.F) {
	encodeShard := func(index uint64) []byte {
		return appendFrame(nil, &frame{frameType: frameShards, header: messageHeader{sizeBytes: 2 * fullShardBytes}, firstShard: index, shardCount: 1, data: padding[:fullShardBytes]})
	}
	acknowledgement := appendFrame(nil, &frame{frameType: frameAcknowledgement, number: 1, data: bytes.Repeat([]byte{0xff}, windowPackets/8)})
	f.Add(encodeShard(0), encodeShard(3), acknowledgement, true)
	f.Add(acknowledgement, appendFrame(nil, &frame{frameType: framePing, floor: 1}), encodeShard(1), false)
	f.Fuzz(func(t *testing.T, first, second, third []byte, isUDP bool) {
		s, c := newSession(sessionKeys{}, bandwidth.Limits{}), &connection{conn: tls.Client(nil, nil)}
		s.accept, s.pool.connections = func(*Stream) {}, []*connection{c}
		s.udp.socket, s.udp.peer, s.udp.isUsable = &socket{}, &net.UDPAddr{}, isUDP
		s.outbox.add(&outgoingMessage{data: make([]byte, 10_000)}, 0)
		for index, data := range [][]byte{first, second, third} {
			s.schedule(&datagramBatch{})
			var err error
			if isUDP {
				err = s.udp.receive(uint64(index+1), data, s.udp.socket, s.udp.peer, s.getTime())
			} else {
				err = s.pool.receive(c, data)
			}
			if err != nil {
				return
			}
			require.LessOrEqual(t, s.inbox.incompleteBytes, uint64(maxIncompleteBytes))
			require.GreaterOrEqual(t, min(s.udp.sender.inFlightBytes, c.inFlightBytes), 0)
			require.GreaterOrEqual(t, s.udp.pacer.rate, minRate)
		}
	})
}

func TestMeasureSegments(t *testing.T) {
	for _, test := range []struct {
		sizes                        []int
		expectedCount, expectedBytes int
	}{
		{[]int{9}, 1, 9},
		{[]int{9, 9, 9}, 3, 27},
		{[]int{9, 9, 4, 4}, 3, 22},
		{[]int{9, 4, 9}, 2, 13},
		{[]int{4, 9, 9}, 1, 4},
	} {
		count, sizeBytes := measureSegments(test.sizes)
		require.Equal(t, [2]int{test.expectedCount, test.expectedBytes}, [2]int{count, sizeBytes}, "sizes %v", test.sizes)
	}
}
