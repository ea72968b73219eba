package config

import (
	"context"
	"io"
	"log/slog"

	"sitefs/internal/storage/objectstore"
	"sitefs/internal/storage/objectstore/s3store"
)

// GetS3Config returns the settings of the bucket's client.
func (c *Config) GetS3Config() s3store.Config {
	store := c.Store
	return s3store.Config{
		Endpoints: store.Endpoints, Region: store.Region, Bucket: store.Bucket, VolumePrefix: store.Prefix, PathStyle: store.PathStyle, CAFile: store.CAFile,
		AccessKeyID: store.AccessKeyID, SecretAccessKey: store.SecretAccessKey,
		ServerSideEncryption: store.ServerSideEncryption, KMSKeyID: store.KMSKeyID,
		UploadBytesPerSecond: store.UploadLimit.BytesPerSecond, DownloadBytesPerSecond: store.DownloadLimit.BytesPerSecond,
	}
}

// OpenStore returns the whole bucket and its part under the sitefs prefix. It sends no request.
func (c *Config) OpenStore(ctx context.Context) (*s3store.Store, objectstore.Store, error) {
	bucket, err := s3store.New(ctx, c.GetS3Config())
	if err != nil {
		return nil, nil, err
	}
	return bucket, objectstore.WithPrefix(bucket, c.Store.Prefix), nil
}

// NewLogger returns the configured logger.
func (c *Config) NewLogger(output io.Writer) *slog.Logger {
	options := &slog.HandlerOptions{Level: c.Log.Level}
	if c.Log.Format == "json" {
		return slog.New(slog.NewJSONHandler(output, options))
	}
	return slog.New(slog.NewTextHandler(output, options))
}
