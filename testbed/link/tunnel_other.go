//go:build !linux

package link

import "errors"

func openTunnel(Config) (device, [4]byte, error) {
	return device{}, [4]byte{}, errors.ErrUnsupported
}
