package config

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAmazonS3HasAVersioningDelay(t *testing.T) {
	require.Equal(t, 15*time.Minute, Store{}.GetVersioningDelay())
	require.Equal(t, 15*time.Minute, Store{Endpoints: []string{"https://s3.eu-west-2.amazonaws.com:443"}}.GetVersioningDelay())
	require.Zero(t, Store{Endpoints: []string{"http://127.0.0.1:9000"}}.GetVersioningDelay())
}
