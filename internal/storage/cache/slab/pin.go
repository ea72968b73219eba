package slab

import (
	"bytes"
	"slices"

	"sitefs/internal/storage/kv"
)

// SetPin makes keys, present or not, the items that name protects from eviction. No keys remove the pin.
func (s *Store) SetPin(name string, keys []Key) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	pinKey, joined := makeKey(tablePin, []byte(name)), JoinKeys(keys)
	previous, err := s.config.KV.Get(pinKey)
	if err != nil || bytes.Equal(previous, joined) {
		return err
	}
	changes := map[Key]int64{}
	for _, key := range keys {
		changes[key]++
	}
	for _, key := range SplitKeys(previous) {
		changes[key]--
	}
	var batch kv.Batch
	for key, change := range changes {
		if change == 0 {
			continue
		}
		pinCount, err := s.getPinCount(key)
		if err != nil {
			return err
		}
		if pinCount += change; pinCount > 0 {
			batch.Set(makeKey(tablePinCount, key[:]), appendNumbers(nil, uint64(pinCount)))
		} else {
			batch.Delete(makeKey(tablePinCount, key[:]))
			s.markReleased(&batch, key)
		}
	}
	if len(keys) > 0 {
		batch.Set(pinKey, joined)
	} else {
		batch.Delete(pinKey)
	}
	if s.config.Observer != nil {
		defer s.config.Observer.OnPinChanged(name)
	}
	return s.config.KV.Write(&batch)
}

// ListUnpinned returns those of keys that no pin has.
func (s *Store) ListUnpinned(keys []Key) []Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key Key) bool {
		pinCount, _ := s.getPinCount(key) // SetPin meets the same error.
		return pinCount > 0
	})
}

// ListPinNames returns the names of all pins, in order.
func (s *Store) ListPinNames() (names []string, err error) {
	prefix := makeKey(tablePin, nil)
	err = s.scanPrefix(prefix, func(key, _ []byte) bool {
		names = append(names, string(key[len(prefix):]))
		return true
	})
	return names, err
}

func (s *Store) getPinCount(key Key) (int64, error) {
	value, err := s.config.KV.Get(makeKey(tablePinCount, key[:]))
	if len(value) < 8 {
		return 0, err
	}
	return int64(readNumber(value, 0)), nil
}
