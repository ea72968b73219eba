package s3store

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallTimeoutFollowsASlowStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var delay atomic.Int64
		store := newTestStore(t, Config{}, answerProbes(func(writer http.ResponseWriter, request *http.Request) {
			time.Sleep(time.Duration(delay.Load()))
			respondOK(writer, request)
		}))
		for range 2 {
			delay.Store(int64(8 * time.Second))
			for _, expected := range []error{errStalled, errStalled, nil, nil} {
				require.ErrorIs(t, putBytes(store, 100), expected)
			}
			delay.Store(0)
			require.NoError(t, putBytes(store, 100))
		}
	})
}
