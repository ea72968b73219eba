package transport

import (
	"fmt"
	"math"
	"slices"
	"sync"

	"github.com/klauspost/reedsolomon"
)

const (
	// fullShardBytes keeps a datagram under 1,350 bytes, which passes through common VPN tunnels.
	fullShardBytes = 1280
	// A block is up to maxDataShards of a message, followed by its repair shards. Any of them, as many
	// as it has data shards, give its data.
	maxDataShards   = 64
	maxRepairShards = 32
	maxBlockShards  = maxDataShards + maxRepairShards
	// blockFailureRate is the accepted fraction of blocks that need a retransmission. A 10 MB file
	// crosses two links as 250 blocks, so this leaves its p97 at the floor.
	blockFailureRate = 1e-4
	// minLossRate is assumed on every link, because loss begins before it can be measured.
	minLossRate = 0.001
)

// layout is the size of a message in bytes, which decides its shards. An empty message has one.
type layout int

func (l layout) getShardBytes() int { return min(max(int(l), 1), fullShardBytes) }

func (l layout) countShards() int { return (max(int(l), 1)-1)/fullShardBytes + 1 }

func (l layout) countBlocks() int { return (l.countShards()-1)/maxDataShards + 1 }

func (l layout) countDataShards(blockIndex int) int {
	return min(l.countShards()-blockIndex*maxDataShards, maxDataShards)
}

// getRange returns the offsets in the message of count data shards.
func (l layout) getRange(blockIndex, first, count int) (start, end int) {
	start = (blockIndex*maxDataShards + first) * fullShardBytes
	return start, min(start+count*fullShardBytes, int(l))
}

// countRepairShards returns the fewest repair shards that keep a block within blockFailureRate.
func countRepairShards(dataCount int, lossRate float64) int {
	for repairCount := 1; repairCount < maxRepairShards; repairCount++ {
		meanLosses := float64(dataCount+repairCount) * max(lossRate, minLossRate)
		probability := math.Exp(-meanLosses) // Poisson.
		successRate := probability
		for lossCount := 1; lossCount <= repairCount; lossCount++ {
			probability *= meanLosses / float64(lossCount)
			successRate += probability
		}
		if 1-successRate <= blockFailureRate {
			return repairCount
		}
	}
	return maxRepairShards
}

var codecs [maxDataShards + 1][maxRepairShards + 1]struct {
	once    sync.Once
	encoder reedsolomon.Encoder
}

// getCodec uses a Cauchy matrix, whose rows do not depend on repairCount, so a receiver need not know it.
func getCodec(dataCount, repairCount int) reedsolomon.Encoder {
	codec := &codecs[dataCount][repairCount]
	codec.once.Do(func() {
		var err error
		codec.encoder, err = reedsolomon.New(dataCount, repairCount, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1), reedsolomon.WithInversionCache(false))
		assertCoded(err)
	})
	return codec.encoder
}

// assertCoded panics on an error of the codec, which only wrong shard counts or sizes can cause.
func assertCoded(err error) {
	if err != nil {
		panic(fmt.Errorf("erasure code: %w", err))
	}
}

// encodeRepairShards returns the repair shards of one block of message.
func encodeRepairShards(message []byte, blockIndex, repairCount int) [][]byte {
	l := layout(len(message))
	dataCount, shardBytes := l.countDataShards(blockIndex), l.getShardBytes()
	start, end := l.getRange(blockIndex, 0, dataCount)
	lastStart := start + (dataCount-1)*shardBytes
	padded := make([]byte, (1+repairCount)*shardBytes) // The last data shard, then the repair shards.
	copy(padded, message[lastStart:end])
	shards := slices.AppendSeq(make([][]byte, 0, dataCount+repairCount), slices.Chunk(message[start:lastStart], shardBytes))
	shards = slices.AppendSeq(shards, slices.Chunk(padded, shardBytes))
	assertCoded(getCodec(dataCount, repairCount).Encode(shards))
	return shards[dataCount:]
}
