package scenarios

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

func TestRestartedGatewayImportsOnlyChangedLoadRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, false)
		visited, getCount := c.gateways[1], new(atomic.Int64)
		visited.restartWithRefusals(func(key string, isPut bool) error {
			if !isPut && strings.Contains(key, "loads/") {
				getCount.Add(1)
			}
			return nil
		})
		countGetsAfter := func(script string) int64 {
			c.runScript(script)
			visited.site.Volume.RecordConnection(visited.getClient("user@A").identity)
			c.runScript("wait 1m")
			return getCount.Swap(0)
		}
		assert.EqualValues(t, 1, countGetsAfter("A write f v1; wait 1m"))
		assert.Zero(t, countGetsAfter("B crash; sync"))
		assert.EqualValues(t, 1, countGetsAfter("A write g v1; wait 1m; B crash; sync"))
	})
}

func TestLateLoadRecordMakesCopy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, isRefused := startCluster(t, true), new(atomic.Bool)
		isRefused.Store(true)
		c.gateways[2].cutPower(nil)
		c.gateways[0].restartWithRefusals(func(key string, isPut bool) error {
			if isPut && strings.Contains(key, "loads/") && isRefused.Load() {
				return errors.New("refused")
			}
			return nil
		})
		c.runScript("B write f v1; sync; A read f; B write f theirs; wait 1m; B.user@A write f edit; wait 40m; contents => edit")
		isRefused.Store(false)
		c.runScript("wait 5m; B.user@A connect f; wait 1m; contents => edit, theirs")
	})
}
