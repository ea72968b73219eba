package cache

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"sitefs/internal/storage/objectstore"
)

func TestExpectedContentIsFetchedOnlyIfItsPushFails(t *testing.T) {
	for _, isPushed := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			store, expected := newTestStore(), makeData(1, 1000)
			stored, reader := newTestSite(t, store, Config{}).publish(expected), newTestSite(t, store, Config{})
			object, err := store.Get(t.Context(), stored.Location.Key, objectstore.GetOptions{})
			requireNoError(t, err)
			release := reader.ExpectContent(stored.Hash)
			time.AfterFunc(time.Millisecond, func() {
				defer release()
				if isPushed {
					assert.NoError(t, reader.AcceptEntryObject(object.Body))
				}
			})
			reader.assertContent(stored, expected)
			assert.Equal(t, isPushed, reader.Statistics().FetchedBytes == 0)
		})
	}
}
