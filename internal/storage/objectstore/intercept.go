package objectstore

import "context"

// Operation names a method of Store.
type Operation string

// The operations of a Store. OperationList covers both listings.
const (
	OperationPut    Operation = "put"
	OperationGet    Operation = "get"
	OperationDelete Operation = "delete"
	OperationList   Operation = "list"
)

// interceptor runs around one request. send performs it and returns the body bytes transferred.
type interceptor func(ctx context.Context, operation Operation, send func() (int, error)) error

func intercept(store Store, around interceptor) Store { return interceptedStore{store, around} }

type interceptedStore struct {
	store  Store
	around interceptor
}

func (s interceptedStore) Put(ctx context.Context, key string, body []byte, condition Condition) (version Version, err error) {
	err = s.around(ctx, OperationPut, func() (int, error) {
		version, err = s.store.Put(ctx, key, body, condition)
		return len(body), err
	})
	return version, err
}

func (s interceptedStore) Get(ctx context.Context, key string, options GetOptions) (object Object, err error) {
	err = s.around(ctx, OperationGet, func() (int, error) {
		object, err = s.store.Get(ctx, key, options)
		return len(object.Body), err
	})
	return object, err
}

func (s interceptedStore) Delete(ctx context.Context, key, versionID string) error {
	return s.around(ctx, OperationDelete, func() (int, error) { return 0, s.store.Delete(ctx, key, versionID) })
}

func (s interceptedStore) List(ctx context.Context, options ListOptions) (page Page, err error) {
	err = s.around(ctx, OperationList, func() (int, error) {
		page, err = s.store.List(ctx, options)
		return 0, err
	})
	return page, err
}

func (s interceptedStore) ListVersions(ctx context.Context, options ListOptions) (page Page, err error) {
	err = s.around(ctx, OperationList, func() (int, error) {
		page, err = s.store.ListVersions(ctx, options)
		return 0, err
	})
	return page, err
}
