package link

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// maxTunnels is the number of /24 networks in 198.18.0.0/15, the range for benchmarks (RFC 2544).
	maxTunnels = 512
	// stockWindowBytes is the largest window that Debian's 6 MiB receive buffer advertises.
	stockWindowBytes = 3 << 20
	// deviceQueueLength keeps the device from dropping packets while its reader is not scheduled.
	deviceQueueLength = 1 << 14
)

// openTunnel creates a TUN device with a route for one /24. Both disappear when it is closed.
func openTunnel(config Config) (_ device, prefix [4]byte, err error) {
	for index := range maxTunnels {
		tunnel := &netlink.Tuntap{
			LinkAttrs: netlink.LinkAttrs{Name: fmt.Sprintf("sitefs%d", index)},
			Mode:      netlink.TUNTAP_MODE_TUN, Flags: netlink.TUNTAP_NO_PI | netlink.TUNTAP_VNET_HDR | netlink.TUNTAP_TUN_EXCL, Queues: 1, NonPersist: true,
		}
		if err = netlink.LinkAdd(tunnel); err != nil {
			if _, lookupErr := netlink.LinkByName(tunnel.Name); lookupErr == nil {
				continue // Another link has this name.
			}
			break
		}
		prefix = getPrefix(index)
		if err := configureTunnel(tunnel, prefix, config); err != nil {
			return device{}, prefix, errors.Join(err, tunnel.Fds[0].Close())
		}
		return device{tunnel.Fds[0], enableOffloads(tunnel.Fds[0]) == nil}, prefix, nil
	}
	return device{}, prefix, err
}

func configureTunnel(tunnel *netlink.Tuntap, prefix [4]byte, config Config) error {
	return errors.Join(
		netlink.LinkSetUp(&netlink.Device{LinkAttrs: netlink.LinkAttrs{Name: "lo"}}), // It is down in a new network namespace.
		netlink.LinkSetTxQLen(tunnel, deviceQueueLength),
		os.WriteFile("/proc/sys/net/ipv4/conf/"+tunnel.Name+"/route_localnet", []byte("1"), 0),
		netlink.LinkSetUp(tunnel),
		netlink.RouteAdd(&netlink.Route{
			LinkIndex: tunnel.Index, Scope: unix.RT_SCOPE_LINK, Dst: &net.IPNet{IP: prefix[:], Mask: net.CIDRMask(24, 32)},
			Src: loopbackAddress[:], Congctl: cmp.Or(config.CongestionControl, "cubic"), Window: cmp.Or(config.MaxWindowBytes, stockWindowBytes),
		}),
	)
}

func enableOffloads(file *os.File) (err error) {
	raw, err := file.SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) {
		err = unix.IoctlSetInt(int(descriptor), unix.TUNSETOFFLOAD, unix.TUN_F_CSUM|unix.TUN_F_USO4|unix.TUN_F_USO6)
	})
	return errors.Join(controlErr, err)
}
