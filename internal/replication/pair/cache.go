package pair

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sitefs/internal/platform"
	"sitefs/internal/replication/pair/pairpb"
	"sitefs/internal/storage/cache"
	"sitefs/internal/storage/cache/slab"
)

// The primary offers the keys of its cached items, and sends those that the standby lacks. No client waits for that.

const (
	offerKeyCount = 256
	// maxChangedCount bounds the queue of changes. After an overflow, the whole cache is offered again.
	maxChangedCount = 1 << 17
	// itemWindowBytes of items are sent before the standby has to confirm them.
	itemWindowBytes = 4 << 20
	// basePinPrefix starts the name of the pin that protects the base of an unstored edit, which the standby cannot read from its
	// journal. Package pin takes it for a file in a directory that is gone, and removes it after a takeover.
	basePinPrefix   = "ffffffffffffffff/"
	basePinInterval = 500 * time.Millisecond
)

// itemSender is the slab.Observer of a primary.
type itemSender struct {
	changed *platform.Signal
	mu      sync.Mutex
	// usedKeys and pinNames have changed since they were sent.
	usedKeys []slab.Key
	pinNames []string
	// isTracking is false if those lists are incomplete.
	isTracking bool
	// scannedLink is the last link over which the whole cache has been offered.
	scannedLink atomic.Pointer[link]
}

// OnItemUsed implements slab.Observer.
func (s *itemSender) OnItemUsed(key slab.Key) {
	s.track(func() { s.usedKeys = append(s.usedKeys, key) })
}

// OnPinChanged implements slab.Observer.
func (s *itemSender) OnPinChanged(name string) {
	s.track(func() { s.pinNames = append(s.pinNames, name) })
}

func (s *itemSender) track(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.isTracking = s.isTracking && len(s.usedKeys)+len(s.pinNames) < maxChangedCount; s.isTracking {
		change()
	}
	s.changed.Broadcast()
}

func (s *itemSender) takeChanges() (keys []slab.Key, pinNames []string, isComplete bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	defer func() { s.usedKeys, s.pinNames, s.isTracking = nil, nil, true }()
	return s.usedKeys, s.pinNames, s.isTracking
}

// run sends the changes of items, and between them everything else, until l is closed.
func (s *itemSender) run(l *link, contents *cache.Cache) error {
	var scanStart *slab.Key
	items, bases := contents.Items(), basePins{}
	for isFirst := true; ; isFirst = false {
		changed := s.changed.Next()
		keys, pinNames, isComplete := s.takeChanges()
		var err error
		if isFirst || !isComplete {
			scanStart, bases = &slab.Key{}, basePins{}
			l.send(priorityCache, &pairpb.Header{Kind: pairpb.Header_KIND_CLEAR_PINS})
			pinNames, err = items.ListPinNames()
		}
		if err == nil {
			err = bases.sendChanges(l, contents)
		}
		if err == nil {
			err = sendChanges(l, items, keys, pinNames)
		}
		if err == nil && scanStart != nil {
			scanStart, err = offerPage(l, items, *scanStart)
		} else if err == nil {
			s.scannedLink.Store(l)
			platform.WaitTimeout(l.ctx, l.runtime, changed, basePinInterval)
			err = l.ctx.Err()
		}
		if err != nil {
			return err
		}
	}
}

// basePins has the names of the pins with basePinPrefix that the standby has had since sendTime.
type basePins struct {
	isSent   map[string]bool
	sendTime time.Time
}

func (b *basePins) sendChanges(l *link, contents *cache.Cache) (err error) {
	if l.runtime.Now().Sub(b.sendTime).Abs() < basePinInterval {
		return nil
	}
	obsolete, isSent := b.isSent, map[string]bool{}
	contents.VisitEditBases(func(id slab.Key, listKeys func() []slab.Key) {
		name := fmt.Sprintf("%s%x", basePinPrefix, id)
		if !obsolete[name] && err == nil {
			err = sendPin(l, contents.Items(), name, listKeys())
		}
		isSent[name] = true
		delete(obsolete, name)
	})
	for _, name := range slices.Sorted(maps.Keys(obsolete)) {
		if err == nil {
			err = sendPin(l, contents.Items(), name, nil)
		}
	}
	*b = basePins{isSent, l.runtime.Now()}
	return err
}

// sendPin also offers the pin's items, which the standby may have evicted.
func sendPin(l *link, items *slab.Store, name string, keys []slab.Key) error {
	sent := l.sendRequest(priorityCache, &pairpb.Header{Kind: pairpb.Header_KIND_SET_PIN, Size: int64(len(name))}, []byte(name), slab.JoinKeys(keys))
	for page := range slices.Chunk(keys, offerKeyCount) {
		if err := offerItems(l, items, pairpb.Header_KIND_OFFER_ITEMS, page); err != nil {
			return err
		}
	}
	return sent.waitForLink()
}

func sendChanges(l *link, items *slab.Store, usedKeys []slab.Key, pinNames []string) error {
	for _, name := range pinNames {
		keys, err := items.GetPin(name)
		if err == nil && !strings.HasPrefix(name, basePinPrefix) { // Those are from this member's time as the standby.
			err = sendPin(l, items, name, keys)
		}
		if err != nil {
			return err
		}
	}
	for page := range slices.Chunk(usedKeys, offerKeyCount) {
		if err := offerItems(l, items, pairpb.Header_KIND_OFFER_USED_ITEMS, page); err != nil {
			return err
		}
	}
	return nil
}

// offerPage returns the start of the next page, or nil. It then pauses for as long as it took, which
// leaves half of the disks and the link to clients.
func offerPage(l *link, items *slab.Store, start slab.Key) (next *slab.Key, err error) {
	startTime := l.runtime.Now()
	keys, err := items.ListKeys(start, offerKeyCount+1)
	if len(keys) > offerKeyCount {
		next = &keys[offerKeyCount]
	}
	if err == nil {
		err = offerItems(l, items, pairpb.Header_KIND_OFFER_ITEMS, keys[:min(len(keys), offerKeyCount)])
	}
	if reusedKeys := slices.DeleteFunc(slices.Clone(keys), func(key slab.Key) bool { return !items.IsReused(key) }); len(reusedKeys) > 0 {
		l.send(priorityCache, &pairpb.Header{Kind: pairpb.Header_KIND_OFFER_USED_ITEMS, Size: 1}, slab.JoinKeys(reusedKeys))
	}
	if err != nil || next == nil {
		return nil, err
	}
	return next, platform.Sleep(l.ctx, l.runtime, min(l.runtime.Now().Sub(startTime), heartbeatInterval))
}

func offerItems(l *link, items *slab.Store, kind pairpb.Header_Kind, keys []slab.Key) error {
	offer := l.sendRequest(priorityCache, &pairpb.Header{Kind: kind}, slab.JoinKeys(keys))
	if err := offer.waitForLink(); err != nil {
		return err
	}
	unconfirmedBytes := 0
	for _, key := range slab.SplitKeys(offer.response) {
		data, exists := items.Peek(key)
		if !exists {
			continue
		}
		header := &pairpb.Header{Kind: pairpb.Header_KIND_PUT_ITEM}
		if unconfirmedBytes += len(data); unconfirmedBytes < itemWindowBytes {
			l.send(priorityCache, header, key[:], data)
			continue
		}
		unconfirmedBytes = 0
		if err := l.sendRequest(priorityCache, header, key[:], data).waitForLink(); err != nil {
			return err
		}
	}
	return nil
}

// itemReceiver applies an itemSender's messages in a task of its own, so that an eviction delays no save.
type itemReceiver struct {
	link     *link
	cache    *cache.Standby
	added    *platform.Signal
	mu       sync.Mutex
	messages []receivedMessage
}

type receivedMessage struct {
	header *pairpb.Header
	body   []byte
}

func (r *itemReceiver) addMessage(header *pairpb.Header, body []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.messages = append(r.messages, receivedMessage{header, slices.Clone(body)})
	r.added.Broadcast()
}

func (r *itemReceiver) run() error {
	for {
		added := r.added.Next()
		r.mu.Lock()
		messages := r.messages
		r.messages = nil
		r.mu.Unlock()
		for _, message := range messages {
			response, err := r.applyMessage(message.header, message.body)
			if err != nil {
				return err
			}
			r.link.sendResponse(message.header.RequestId, response)
		}
		if err := added.Wait(r.link.ctx); err != nil {
			return err
		}
	}
}

func (r *itemReceiver) applyMessage(header *pairpb.Header, body []byte) (response []byte, err error) {
	const keyBytes = len(slab.Key{})
	items := r.cache.Items()
	switch header.Kind {
	case pairpb.Header_KIND_PUT_ITEM:
		if len(body) < keyBytes {
			return nil, newUnexpectedError(header)
		}
		r.cache.PutItem(slab.Item{Key: slab.Key(body), Data: body[keyBytes:]})
	case pairpb.Header_KIND_SET_PIN:
		if header.Size < 0 || header.Size > int64(len(body)) {
			return nil, newUnexpectedError(header)
		}
		err = items.SetPin(string(body[:header.Size]), slab.SplitKeys(body[header.Size:]))
	case pairpb.Header_KIND_CLEAR_PINS:
		var names []string
		names, err = items.ListPinNames()
		for index := 0; index < len(names) && err == nil; index++ {
			err = items.SetPin(names[index], nil)
		}
	default:
		keys := slab.SplitKeys(body)
		for _, key := range keys {
			if header.Size == 1 {
				items.MarkReused(key)
			} else if header.Kind == pairpb.Header_KIND_OFFER_USED_ITEMS {
				items.Touch(key)
			}
		}
		response = slab.JoinKeys(slices.DeleteFunc(keys, items.Contains))
	}
	return response, err
}
