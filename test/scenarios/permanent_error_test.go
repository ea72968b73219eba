package scenarios

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"sitefs/internal/server/site"
	"sitefs/internal/storage/objectstore"
)

// refusingStore fails the gets and puts for which selectError returns an error.
type refusingStore struct {
	objectstore.Store
	selectError func(key string, isPut bool) error
}

func (s refusingStore) Get(ctx context.Context, key string, options objectstore.GetOptions) (objectstore.Object, error) {
	if err := s.selectError(key, false); err != nil {
		return objectstore.Object{}, err
	}
	return s.Store.Get(ctx, key, options)
}

func (s refusingStore) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	if err := s.selectError(key, true); err != nil {
		return objectstore.Version{}, err
	}
	return s.Store.Put(ctx, key, body, condition)
}

func (g *gateway) restartWithRefusals(selectError func(key string, isPut bool) error) {
	g.adjustConfig = func(config *site.Config) { config.Bucket = refusingStore{config.Bucket, selectError} }
	g.cluster.runScript(g.name + " crash; sync")
}

func TestUnreadableBaseBlocksNoOtherSave(t *testing.T) {
	scripts := map[string]struct{ duringFault, afterFault string }{
		"another file":  {"B write g v2; A await g v2", "A read f:tag => red"},
		"a replacement": {"B write f v2; A await f v2", "A read f => v2"},
		"a replacement that makes a conflict copy": {
			"B open h f write; B write-at h 0 edit; B close h; B.colleague write f v2; A await f v2", "conflicts => 1",
		},
		"another file after a rename": {"B rename f old; B write g v2; A await g v2; A read f => base*3000000", "A list => g, old; A read old:tag => red"},
		"the old name after a rename": {"B rename f old; B write f v2; A await f v2", "A read f => v2; A read old:tag => red"},
	}
	for _, refusal := range []error{objectstore.ErrArchived, objectstore.ErrAccessDenied} {
		for name, script := range scripts {
			t.Run(refusal.Error()+"/"+name, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					c := startCluster(t, false)
					var isRestored atomic.Bool
					c.gateways[1].restartWithRefusals(func(key string, isPut bool) error {
						if isPut || isRestored.Load() || !strings.Contains(key, "packs/") {
							return nil
						}
						return refusal
					})
					c.runScript("A write f base*3000000; sync; wait 1m; B write f:tag red; wait 3s; " + script.duringFault)
					isRestored.Store(true)
					c.runScript("sync; " + script.afterFault)
				})
			})
		}
	}
}

func TestRefusedCredentialsKeepTheOrderOfChanges(t *testing.T) {
	for name, allowsReads := range map[string]bool{"all requests": false, "puts": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := startCluster(t, false)
				var isRefused atomic.Bool
				c.gateways[1].restartWithRefusals(func(_ string, isPut bool) error {
					if isRefused.Load() && (isPut || !allowsReads) {
						return objectstore.ErrAccessDenied
					}
					return nil
				})
				c.runScript("B write plan.dwg v1; sync")
				isRefused.Store(true)
				c.runScript("B write plan.dwg v2*3000000; B write transmittal.txt sent; wait 4s")
				isRefused.Store(false)
				c.runScript("A await transmittal.txt sent; A size plan.dwg => 3000000")
			})
		})
	}
}
