package transport

import (
	"fmt"
	"maps"
	"slices"
)

// maxIncompleteBytes bounds the memory of a session's partly received messages.
const maxIncompleteBytes = 512 << 20

// inbox reassembles messages, and returns each once.
type inbox struct {
	// messages holds nil for a complete message. IDs below floor are complete or canceled.
	messages        map[uint64]*incomingMessage
	floor           uint64
	incompleteBytes uint64
}

type incomingMessage struct {
	header messageHeader
	// data is padded to whole shards.
	data                 []byte
	blocks               []incomingBlock
	incompleteBlockCount int
}

type incomingBlock struct {
	isReceived    [maxBlockShards]bool
	receivedCount int
	repairShards  [][]byte
}

// addShards stores the shards of f. If they complete their message, it returns that.
func (in *inbox) addShards(f *frame) (data []byte, isComplete bool, err error) {
	message, isKnown := in.messages[f.header.id]
	if f.header.id < in.floor || isKnown && message == nil {
		return nil, false, nil
	}
	l := layout(f.header.sizeBytes)
	if !isKnown {
		if in.incompleteBytes += f.header.sizeBytes; in.incompleteBytes > maxIncompleteBytes {
			return nil, false, fmt.Errorf("incomplete messages have %d bytes, expected at most %d", in.incompleteBytes, maxIncompleteBytes)
		}
		message = &incomingMessage{f.header, make([]byte, l.countShards()*l.getShardBytes()), make([]incomingBlock, l.countBlocks()), l.countBlocks()}
		in.messages[f.header.id] = message
	}
	if message.header != f.header {
		return nil, false, fmt.Errorf("%w: header is %v, expected %v", errMalformedFrame, f.header, message.header)
	}
	if message.storeShards(f); message.incompleteBlockCount > 0 {
		return nil, false, nil
	}
	in.messages[f.header.id] = nil
	in.incompleteBytes -= f.header.sizeBytes
	return message.data[:l], true, nil
}

func (m *incomingMessage) storeShards(f *frame) {
	l, block := layout(m.header.sizeBytes), &m.blocks[f.blockIndex]
	first, dataCount := int(f.firstShard), l.countDataShards(int(f.blockIndex))
	if block.receivedCount >= dataCount {
		return
	}
	blockStart, _ := l.getRange(int(f.blockIndex), 0, dataCount)
	blockData := m.data[blockStart:][:dataCount*l.getShardBytes()]
	if first < dataCount {
		copy(blockData[first*l.getShardBytes():], f.data)
	} else {
		block.repairShards = append(block.repairShards, make([][]byte, max(first-dataCount+1-len(block.repairShards), 0))...)
		block.repairShards[first-dataCount] = slices.Clone(f.data)
	}
	for index := first; index < first+int(f.shardCount); index++ {
		if !block.isReceived[index] {
			block.isReceived[index] = true
			block.receivedCount++
		}
	}
	if block.receivedCount >= dataCount {
		block.reconstruct(blockData, dataCount)
		m.incompleteBlockCount--
	}
}

// reconstruct fills in the data shards that were not received.
func (b *incomingBlock) reconstruct(data []byte, dataCount int) {
	if !slices.Contains(b.isReceived[:dataCount], false) {
		return
	}
	shards := slices.Collect(slices.Chunk(data, len(data)/dataCount))
	for index := range shards {
		if !b.isReceived[index] {
			shards[index] = shards[index][:0] // The codec writes into the capacity of an empty shard.
		}
	}
	assertCoded(getCodec(dataCount, len(b.repairShards)).ReconstructData(append(shards, b.repairShards...)))
}

// raiseFloor forgets the messages below floor.
func (in *inbox) raiseFloor(floor uint64) {
	if floor <= in.floor {
		return
	}
	in.floor = floor
	maps.DeleteFunc(in.messages, func(id uint64, message *incomingMessage) bool {
		if id < floor && message != nil {
			in.incompleteBytes -= message.header.sizeBytes
		}
		return id < floor
	})
}
