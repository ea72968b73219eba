//go:build !linux

package link

import (
	"errors"
	"io"
)

func openTunnel(Config) (io.ReadWriteCloser, [4]byte, error) {
	return nil, [4]byte{}, errors.ErrUnsupported
}
