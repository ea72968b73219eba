package bench

import (
	"context"
	"fmt"
	"net"
	"os"

	"sitefs/testbed/link"
)

// tunedBufferBytes is four times the bandwidth-delay product of a 500 Mbit/s link with a round trip of 250 ms.
const tunedBufferBytes = 64 << 20

// tuneTCP gives every connection on the links that are added later BBR, large buffers and no slow start
// after idle. The settings belong to the network namespace, so it must be a private one. Stop restores them.
func (d *Deployment) tuneTCP() error {
	devices, err := net.Interfaces()
	if err != nil {
		return err
	}
	for _, device := range devices {
		if device.Flags&(net.FlagUp|net.FlagLoopback) == net.FlagUp {
			return fmt.Errorf("network interface %s is up, expected only loopback: a tuned peer changes TCP settings, so run under `unshare --net`", device.Name)
		}
	}
	for name, value := range map[string]string{
		"tcp_rmem":                  fmt.Sprint("4096 4194304 ", tunedBufferBytes),
		"tcp_wmem":                  fmt.Sprint("4096 4194304 ", tunedBufferBytes),
		"tcp_slow_start_after_idle": "0",
	} {
		path := "/proc/sys/net/ipv4/" + name
		previous, err := os.ReadFile(path)
		if err == nil {
			err = os.WriteFile(path, []byte(value), 0)
		}
		if err != nil {
			return err
		}
		d.addCleanup(func() { _ = os.WriteFile(path, previous, 0) })
	}
	d.hasTunedTCP = true
	return nil
}

// serveTCPProxy forwards the connections to a loopback address to targetAddress, until Stop. Unlike a
// link.Link, it does not limit the receive window.
func (d *Deployment) serveTCPProxy(targetAddress string) (address string, err error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	ctx, cancel := context.WithCancel(context.Background())
	d.addCleanup(cancel)
	d.addCleanup(func() { listener.Close() })
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go forwardConnection(ctx, client, targetAddress)
		}
	}()
	return listener.Addr().String(), nil
}

func forwardConnection(ctx context.Context, client net.Conn, targetAddress string) {
	defer client.Close()
	target, err := (&net.Dialer{}).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer target.Close()
	link.JoinConnections(ctx, client, target)
}
