package transport

import (
	"cmp"
	"slices"

	"sitefs/internal/platform/priority"
)

const (
	// Every ageingPeriod-th turn goes to the oldest message instead, so that none starves.
	ageingPeriod = 16
	// maxInteractiveBytes is the most work of a message that is not bulk traffic.
	maxInteractiveBytes = 3 << 20
)

type shardState uint8

const (
	// shardSpare is lost or was never sent, and is not needed unless more are lost.
	shardSpare shardState = iota
	shardQueued
	shardInFlight
	shardAcknowledged
)

// outbox holds a session's messages until the peer has them, and chooses what to send next.
type outbox struct {
	nextID uint64
	// queue has the messages with queued shards, by rank and then by ID.
	queue []*outgoingMessage
	turn  uint
	// unfinished is in ID order. Its first message is never finished.
	unfinished []*outgoingMessage
	// acknowledgedBytes counts whole shards.
	acknowledgedBytes int64
}

type outgoingMessage struct {
	header messageHeader
	data   []byte
	rank   int // 0 for a control message.
	isBulk bool
	// blocks has the blocks that have been started, and queuedBlocks those with queued shards.
	blocks, queuedBlocks   []*outgoingBlock
	acknowledgedBlockCount int
	// onTransmitted is called once the peer can complete the message, and is then nil.
	onTransmitted        func()
	isQueued, isFinished bool
}

func (m *outgoingMessage) isControl() bool { return m.header.flags&(flagControl|flagClose) != 0 }

type outgoingBlock struct {
	message          *outgoingMessage
	index, dataCount int
	states           []shardState
	// stateCounts counts states by value.
	stateCounts  [shardAcknowledged + 1]int
	repairShards [][]byte
}

func (b *outgoingBlock) setState(index int, state shardState) {
	b.stateCounts[b.states[index]]--
	b.stateCounts[state]++
	b.states[index] = state
}

// shardRun is consecutive shards of one block. The zero value has none.
type shardRun struct {
	block        *outgoingBlock
	first, count int
}

// fillFrame makes f the frame that carries the run.
func (r shardRun) fillFrame(f *frame) {
	message := r.block.message
	f.frameType, f.header = frameShards, message.header
	f.blockIndex, f.firstShard, f.shardCount = uint64(r.block.index), uint64(r.first), uint64(r.count)
	if r.first >= r.block.dataCount {
		f.data = r.block.repairShards[r.first-r.block.dataCount]
	} else {
		start, end := layout(len(message.data)).getRange(r.block.index, r.first, r.count)
		f.data = message.data[start:end]
	}
}

// add queues message, which belongs to workBytes of other work.
func (o *outbox) add(message *outgoingMessage, workBytes int64) {
	workBytes += int64(len(message.data))
	message.header.id, message.header.sizeBytes = o.nextID, uint64(len(message.data))
	o.nextID++
	if !message.isControl() {
		message.rank = priority.GetRank(workBytes)
		message.isBulk = workBytes > maxInteractiveBytes
	}
	o.unfinished = append(o.unfinished, message)
	o.enqueue(message)
}

func (o *outbox) enqueue(message *outgoingMessage) {
	if message.isQueued {
		return
	}
	message.isQueued = true
	index, _ := slices.BinarySearchFunc(o.queue, message, func(a, b *outgoingMessage) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), compareIDs(a, b))
	})
	o.queue = slices.Insert(o.queue, index, message)
}

func compareIDs(a, b *outgoingMessage) int { return cmp.Compare(a.header.id, b.header.id) }

func (o *outbox) dequeue(message *outgoingMessage) {
	if message.isQueued {
		message.isQueued = false
		index := slices.Index(o.queue, message)
		o.queue = slices.Delete(o.queue, index, index+1)
	}
}

// peek returns the message whose turn it is, or nil.
func (o *outbox) peek() *outgoingMessage {
	if len(o.queue) == 0 {
		return nil
	}
	if o.isAgeingTurn() && !o.queue[0].isControl() {
		return slices.MinFunc(o.queue, compareIDs)
	}
	return o.queue[0]
}

func (o *outbox) isAgeingTurn() bool { return o.turn%ageingPeriod == ageingPeriod-1 }

// take returns up to maxCount shards of the message that peek returns. If that starts a block,
// countRepairs says how many repair shards it gets.
func (o *outbox) take(maxCount int, countRepairs func(dataCount int) int) shardRun {
	message := o.peek()
	o.turn++
	if len(message.queuedBlocks) == 0 {
		message.startBlock(countRepairs)
	}
	block := message.queuedBlocks[0]
	run := shardRun{block: block, first: slices.Index(block.states, shardQueued)}
	end := min(run.first+maxCount, max(block.dataCount, run.first+1)) // A repair shard goes alone.
	for index := run.first; index < end && block.states[index] == shardQueued; index++ {
		block.setState(index, shardInFlight)
		run.count++
	}
	if block.stateCounts[shardQueued] == 0 {
		message.queuedBlocks = message.queuedBlocks[1:]
	}
	lastIndex := layout(len(message.data)).countBlocks() - 1
	if block.index == lastIndex && run.first+run.count == block.dataCount && message.onTransmitted != nil {
		message.onTransmitted()
		message.onTransmitted = nil
	}
	if len(message.blocks) > lastIndex && len(message.queuedBlocks) == 0 {
		o.dequeue(message)
	}
	return run
}

func (m *outgoingMessage) startBlock(countRepairs func(dataCount int) int) {
	block := &outgoingBlock{message: m, index: len(m.blocks), dataCount: layout(len(m.data)).countDataShards(len(m.blocks))}
	if repairCount := countRepairs(block.dataCount); repairCount > 0 {
		block.repairShards = encodeRepairShards(m.data, block.index, repairCount)
	}
	block.states = slices.Repeat([]shardState{shardQueued}, block.dataCount+len(block.repairShards))
	block.stateCounts[shardQueued] = len(block.states)
	m.blocks = append(m.blocks, block)
	m.queuedBlocks = append(m.queuedBlocks, block)
}

// acknowledge records that the peer has run. Each run that take returns is acknowledged or lost, once.
func (o *outbox) acknowledge(run shardRun) {
	for index := run.first; index < run.first+run.count; index++ {
		block, message := run.block, run.block.message
		o.acknowledgedBytes += int64(layout(message.header.sizeBytes).getShardBytes())
		if block.setState(index, shardAcknowledged); block.stateCounts[shardAcknowledged] != block.dataCount {
			continue
		}
		if message.acknowledgedBlockCount++; message.acknowledgedBlockCount == layout(message.header.sizeBytes).countBlocks() {
			o.finish(message)
		}
	}
}

// markLost records that run may not have arrived. If the rest of its block cannot repair that, it
// queues every lost shard of the block, so that the second attempt has the redundancy of the first.
func (o *outbox) markLost(run shardRun) {
	block := run.block
	if block == nil || block.message.isFinished {
		return
	}
	for index := run.first; index < run.first+run.count; index++ {
		block.setState(index, shardSpare)
	}
	if block.stateCounts[shardSpare] <= len(block.repairShards) {
		return
	}
	if block.stateCounts[shardQueued] == 0 {
		block.message.queuedBlocks = append(block.message.queuedBlocks, block)
	}
	for index, state := range block.states {
		if state == shardSpare {
			block.setState(index, shardQueued)
		}
	}
	o.enqueue(block.message)
}

// finish drops a message that the peer has, or that is canceled.
func (o *outbox) finish(message *outgoingMessage) {
	o.dequeue(message)
	message.isFinished = true
	message.data, message.blocks, message.queuedBlocks = nil, nil, nil
	for len(o.unfinished) > 0 && o.unfinished[0].isFinished {
		o.unfinished = o.unfinished[1:]
	}
}

// getFloor returns the lowest ID that may still be sent.
func (o *outbox) getFloor() uint64 {
	if len(o.unfinished) == 0 {
		return o.nextID
	}
	return o.unfinished[0].header.id
}
