package s3store

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestTransitionToAnArchiveTierEndangersTheVolume(t *testing.T) {
	for configuration, isDangerous := range map[string]bool{
		"<Status>Enabled</Status>":                                        true,
		"<Status>Disabled</Status>":                                       false,
		"<Status>Enabled</Status><Filter><Prefix>logs/</Prefix></Filter>": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			store := newTestStore(t, Config{}, func(writer http.ResponseWriter, request *http.Request) {
				result := "<IntelligentTieringConfiguration>" + configuration + "</IntelligentTieringConfiguration>"
				if request.URL.Query().Has("lifecycle") {
					result = "<Rule><Status>Enabled</Status><Transition><StorageClass>INTELLIGENT_TIERING</StorageClass></Transition></Rule>"
				}
				_, _ = fmt.Fprintf(writer, "<Result>%s</Result>", result)
			})
			rules, err := store.GetLifecycleRules(t.Context())
			require.NoError(t, err)
			require.Equal(t, isDangerous, CheckLifecycleRules(rules, ".sitefs/") != nil, configuration)
		})
	}
}
