package cache

import (
	"context"
	"sync"
	"time"

	"sitefs/internal/storage/cache/lru"
	"sitefs/internal/storage/cache/slab"
	"sitefs/internal/storage/record"
)

// A request does not say whether its client will read on, or come back to the file. This file predicts both from the
// device's earlier handles. A wrong prediction costs only round trips or cache space (journal/browsing.md).

const (
	// headerChunkCount, times Config.ChunkBytes, is the most that a handle reads of a header.
	headerChunkCount = 2
	// A device scans while it reads more new content per scanPeriod than maxScanThresholdBytes or a quarter of the cache.
	maxScanThresholdBytes = 16 << 30
	scanPeriod            = 24 * time.Hour
	// These bound the memory of readHistory.
	maxDeviceCount, maxRecentReadCount = 16 << 10, 32 << 10
)

// readHistory is what the devices have read.
type readHistory struct {
	// mu guards the maps and their values.
	mu      sync.Mutex
	devices *lru.Map[string, *deviceHistory]
	// recentReads has the device's totalBytes at the time when it last finished reading a content.
	recentReads *lru.Map[contentRead, int64]
}

type contentRead struct {
	device *deviceHistory
	hash   string
}

type deviceHistory struct {
	// headerBytes is the longest header that the device has read since it last read more than a header, or 0.
	headerBytes int64
	// totalBytes counts the new content that it has read. scanBytes is the part that has not expired at scanTime.
	totalBytes, scanBytes int64
	scanTime              time.Time
}

// getDevice requires mu.
func (h *readHistory) getDevice(name string) *deviceHistory {
	if h.devices == nil {
		h.devices, h.recentReads = lru.New[string, *deviceHistory](maxDeviceCount, nil), lru.New[contentRead, int64](maxRecentReadCount, nil)
	}
	device := h.devices.Get(name)
	if device == nil {
		device = &deviceHistory{}
		h.devices.Put(name, device, 1)
	}
	return device
}

// addScanBytes updates a leaky bucket that holds twice thresholdBytes, and reports whether it exceeds thresholdBytes.
func (d *deviceHistory) addScanBytes(addedBytes, thresholdBytes int64, now time.Time) bool {
	expiredBytes := int64(float64(thresholdBytes) * min(2, now.Sub(d.scanTime).Abs().Seconds()/scanPeriod.Seconds()))
	d.scanBytes, d.scanTime = min(max(0, max(0, d.scanBytes-expiredBytes)+addedBytes), 2*thresholdBytes), now
	return d.scanBytes > thresholdBytes
}

// Reader follows the reads of one client handle. It is safe for concurrent use.
type Reader struct {
	cache      *Cache
	deviceName string

	// mu guards the fields below, which the first read of stored content sets. It is locked before readHistory.mu.
	mu sync.Mutex
	contentRead
	use          slab.Use
	contentBytes int64
	startsAtZero bool
	// expectedBytes is the predicted length of a header, or 0 if the handle is expected to read on.
	expectedBytes int64
	readBytes     int64
	// chargedBytes estimates the cache space that the reads take, with their read-ahead.
	chargedBytes int64
}

type readerKey struct{}

// NewReader returns the Reader for a new handle. deviceName identifies its user and machine.
func (c *Cache) NewReader(deviceName string) *Reader {
	return &Reader{cache: c, deviceName: deviceName}
}

// WithReader returns a context whose calls of ReadAt are those of reader.
func WithReader(ctx context.Context, reader *Reader) context.Context {
	return context.WithValue(ctx, readerKey{}, reader)
}

// getReader returns nil for the gateway's own reads.
func getReader(ctx context.Context) *Reader {
	reader, _ := ctx.Value(readerKey{}).(*Reader)
	return reader
}

// IsScanning reports whether the handle's device was reading a large part of the cache's size at its first read.
func (r *Reader) IsScanning() bool { return r.getUse() == slab.UseNone }

// IsReadingHeader reports whether the handle is expected to read no further.
func (r *Reader) IsReadingHeader() bool { return r.getHeaderBytes() > 0 }

func (r *Reader) getUse() slab.Use {
	if r == nil {
		return slab.UseOrdinary
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.use
}

// getHeaderBytes returns expectedBytes, or 0 once the reads have exceeded that.
func (r *Reader) getHeaderBytes() int64 {
	if r == nil {
		return 0
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.readBytes > r.expectedBytes {
		return 0
	}
	return r.expectedBytes
}

// recordRead precedes a read of size bytes at offset of stored content.
func (r *Reader) recordRead(content *record.Content, offset, size int64) {
	if r == nil {
		return
	}
	config, history := &r.cache.config, &r.cache.readHistory
	thresholdBytes, now := min(config.MaxCacheBytes/4, maxScanThresholdBytes), config.Runtime.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	history.mu.Lock()
	defer history.mu.Unlock()
	if r.device == nil {
		r.contentRead = contentRead{history.getDevice(r.deviceName), string(content.Hash)}
		r.contentBytes, r.startsAtZero = content.Size, offset == 0
		if r.device.headerBytes > 0 && r.isHeader(size) {
			r.expectedBytes = max(r.device.headerBytes, size)
		}
		// The second pass of a crawler is no reuse, since the cache could not have held the first.
		if position := history.recentReads.Get(r.contentRead); position > 0 && r.device.totalBytes-position < config.MaxCacheBytes*3/4 {
			r.use = slab.UseRepeated
		} else if r.device.addScanBytes(0, thresholdBytes, now) {
			r.use = slab.UseNone
		}
	}
	r.readBytes += size
	footprintBytes := r.readBytes + headerChunkCount*config.ChunkBytes
	if r.readBytes > r.expectedBytes {
		footprintBytes += readAheadFactor * r.readBytes
	}
	addedBytes := min(footprintBytes, r.contentBytes) - r.chargedBytes
	r.chargedBytes += addedBytes
	if r.use == slab.UseRepeated {
		addedBytes = -addedBytes
	} else {
		r.device.totalBytes += addedBytes
	}
	r.device.addScanBytes(addedBytes, thresholdBytes, now)
}

// isHeader reports whether a total of readBytes is only the header of the content. It requires mu.
func (r *Reader) isHeader(readBytes int64) bool {
	return r.startsAtZero && readBytes <= min(headerChunkCount*r.cache.config.ChunkBytes, r.contentBytes/2)
}

// Close adds the handle's reads to the history of its device.
func (r *Reader) Close() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.device == nil {
		return
	}
	history := &r.cache.readHistory
	history.mu.Lock()
	defer history.mu.Unlock()
	if r.isHeader(r.readBytes) {
		r.device.headerBytes = max(r.device.headerBytes, r.readBytes)
		return
	}
	if r.readBytes > r.device.headerBytes { // A thumbnailer too reads all of a file that is shorter than its headers.
		r.device.headerBytes = 0
	}
	history.recentReads.Put(r.contentRead, r.device.totalBytes, 1)
}
