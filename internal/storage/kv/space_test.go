package kv

import (
	"log/slog"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"sitefs/internal/platform/memdisk"
)

func TestWriteWithoutFreeInodesCountsAsStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard := NewSpaceGuard(memdisk.New(), slog.New(slog.DiscardHandler), func() bool { return true })
		require.False(t, guard.isDiskLow())
		recoveryTime := time.Now().Add(3 * stallTimeout)
		go func() {
			assert.NoError(t, guard.retryWhileFull(func() error {
				if time.Now().Before(recoveryTime) {
					return syscall.ENOSPC
				}
				return nil
			}))
		}()
		time.Sleep(2 * stallTimeout)
		assert.ErrorIs(t, guard.CheckProgress(), ErrStalled)
		time.Sleep(2 * stallTimeout)
		require.NoError(t, guard.CheckProgress())
	})
}
