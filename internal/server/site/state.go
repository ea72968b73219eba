package site

import (
	"context"
	"fmt"

	"sitefs/internal/replication/replica"
)

// getState returns the value of a key of the local state, or nil.
func (s *Site) getState(key string) (value []byte, err error) {
	err = s.Replica.Read(func(view *replica.View) error {
		value, err = view.GetLocal([]byte(key))
		return err
	})
	return value, err
}

// writeState is setState without the sync.
func (s *Site) writeState(key string, value []byte) error {
	return s.Replica.Update(replica.AllDirectories, func(transaction *replica.Transaction) error {
		transaction.AllowOverflow()
		transaction.PutLocal([]byte(key), value)
		return nil
	})
}

// setState durably sets a key of the local state. A nil value deletes it.
func (s *Site) setState(key string, value []byte) error {
	return s.setStateContext(context.Background(), key, value)
}

func (s *Site) setStateContext(ctx context.Context, key string, value []byte) error {
	err := s.writeState(key, value)
	if err == nil {
		err = s.Replica.Sync(ctx)
	}
	if err != nil {
		return fmt.Errorf("write local state %q: %w", key, err)
	}
	return nil
}
