package importer

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
	"sitefs/internal/filesystem/security"
	"sitefs/internal/filesystem/vfs"
	"sitefs/internal/storage/objectstore"
	"sitefs/internal/tools/stored"
)

// cancelingBucket calls cancel after it has stored the object of key.
type cancelingBucket struct {
	objectstore.Store
	key    string
	cancel func()
}

func (b cancelingBucket) Put(ctx context.Context, key string, body []byte, condition objectstore.Condition) (objectstore.Version, error) {
	version, err := b.Store.Put(ctx, key, body, condition)
	if key == b.key {
		b.cancel()
	}
	return version, err
}

// Each round writes the key, imports it with an interruption after the entry's put, and may change the file.
func TestRunsAfterInterruptedUpdatesKeepUsersChanges(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
				random, expected := rand.New(rand.NewPCG(seed, 0)), map[string]string{}
				v.putObject("plan", "first")
				v.runImport(v.newConfig())
				for round := range 1 + random.IntN(3) {
					expected["plan"] = fmt.Sprint("round ", round)
					v.putObject("plan", expected["plan"])
					ctx, cancel := context.WithCancel(t.Context())
					config := v.newConfig()
					config.Bucket = cancelingBucket{v.bucket, prefix + namespace.NewKey(namespace.RootID, "plan").ObjectKey(), cancel}
					require.Error(t, New(config).Run(ctx))
					time.Sleep(3 * time.Minute) // The gateway resolves the intent.
					v.requireTree(expected)
				}
				v.RequireContent("plan", []byte(expected["plan"]))
				switch seed % 3 {
				case 0:
					v.RemovePath("plan")
					delete(expected, "plan")
				case 1:
					v.RenamePath("plan", "issued")
					v.SaveFile("issued", []byte("edit"))
					expected = map[string]string{"issued": "edit"}
				default:
					v.SaveFile("plan", []byte("edit"))
					expected["plan"] = "edit"
				}
				require.Zero(t, v.runImport(v.newConfig()).ChangedCount)
				v.requireTree(expected)
			})
		})
	}
}

func TestRunRightAfterAnInterruptedUpdateMakesNoCopy(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		v.putObject("plan", "first")
		v.runImport(v.newConfig())
		v.putObject("plan", "second")
		ctx, cancel := context.WithCancel(t.Context())
		config := v.newConfig()
		config.Bucket = cancelingBucket{v.bucket, prefix + namespace.NewKey(namespace.RootID, "plan").ObjectKey(), cancel}
		require.Error(t, New(config).Run(ctx))
		time.Sleep(time.Second)
		v.putObject("plan", "third")
		v.runImport(v.newConfig())
		v.requireTree(map[string]string{"plan": "third"})
	})
}

func TestRunAfterAnInterruptionSkipsDeletedKeys(t *testing.T) {
	runWithVolume(t, func(t *testing.T, v volume) {
		for _, key := range []string{"plan", "hr/salaries", "purged"} {
			v.putObject(key, key)
		}
		config := v.newConfig()
		_, err := New(config).listBucket(t.Context())
		require.NoError(t, err)
		require.NoError(t, v.bucket.Delete(t.Context(), "hr/salaries", ""))
		config.ReadMetadata = func(_ context.Context, key, _ string) (map[string]string, error) {
			if key == "purged" {
				return nil, objectstore.ErrNotFound
			}
			return nil, nil
		}
		v.runImport(config)
		v.requireTree(map[string]string{"plan": "plan"})
	})
}

func TestNewFilesInheritARevocationMadeDuringTheRun(t *testing.T) {
	runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
		v.Close(v.Open("tender", vfs.OpenOptions{Create: true, Directory: true, SecurityDescriptor: security.NewDefaultDescriptor(true).Encode()}))
		keys := []string{"tender/bid", "tender/costs/rates"}
		for _, key := range keys {
			v.putObject(key, key)
		}
		config := v.newConfig()
		config.ReadMetadata = func(_ context.Context, key, _ string) (map[string]string, error) {
			if key == keys[0] {
				v.restrictPath("tender", true)
			}
			return nil, nil
		}
		require.Zero(t, v.runImport(config).ProblemCount)
		for _, key := range keys {
			node, err := (&stored.Volume{Index: v.Index}).FindNode(key)
			require.NoError(t, err)
			descriptor, err := security.ParseDescriptor(node.Entry.Version.Metadata.SecurityDescriptor)
			require.NoError(t, err, key)
			require.Len(t, descriptor.DACL.Entries, 1, key)
		}
	})
}

func TestDestinationOfAnExportIsSkipped(t *testing.T) {
	runWithVolume(t, func(_ *testing.T, v volume) {
		for _, key := range []string{"archive 1/hr/salaries", "archive 10/plan", prefix + stored.FormatExportKey("archive 1/")} {
			v.putObject(key, "data")
		}
		require.EqualValues(t, 1, v.runImport(v.newConfig()).FindingCount)
		v.requireTree(map[string]string{"archive 10/": "", "archive 10/plan": "data"})
	})
}
