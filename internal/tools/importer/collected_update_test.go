package importer

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"sitefs/internal/filesystem/namespace"
)

func TestRunAfterAnInterruptedUpdateKeepsACollectedDelete(t *testing.T) {
	for _, isWrittenAgain := range []bool{false, true} {
		t.Run(fmt.Sprint("isWrittenAgain=", isWrittenAgain), func(t *testing.T) {
			runWithGateway(t, func(t *testing.T, v *gatewayVolume) {
				v.putObject("plan", "first")
				v.runImport(v.newConfig())
				v.putObject("plan", "second")
				ctx, cancel := context.WithCancel(t.Context())
				config := v.newConfig()
				config.Bucket = cancelingBucket{v.bucket, prefix + namespace.NewKey(namespace.RootID, "plan").ObjectKey(), cancel}
				require.Error(t, New(config).Run(ctx))
				time.Sleep(3 * time.Minute) // The gateway resolves the intent.
				v.RequireContent("plan", []byte("second"))
				v.RemovePath("plan")
				v.collectTombstones(1)
				if !isWrittenAgain {
					require.Zero(t, v.runImport(v.newConfig()).ChangedCount)
					v.requireTree(map[string]string{})
				}
				v.putObject("plan", "third")
				v.runImport(v.newConfig())
				v.requireTree(map[string]string{"plan": "third"})
			})
		})
	}
}
