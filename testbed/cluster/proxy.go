package cluster

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"

	"sitefs/testbed/link"
)

// startProxy gives the gateways an HTTPS_PROXY in their office. One server stands for those of all offices,
// because each site has its own addresses for the other nodes. Its sockets keep the stock TCP settings.
func (c *Cluster) startProxy() error {
	if _, hasPackets := c.gateways[0].siteLink.(*link.PacketLink); !hasPackets { // Clients use no proxy for a loopback address.
		return fmt.Errorf("a proxy needs the profile wan, and the profile is %q", c.profile.Name)
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	for _, gateway := range c.gateways {
		gateway.environment = []string{"HTTPS_PROXY=http://" + listener.Addr().String(), "NO_PROXY=localhost"}
	}
	c.proxyServer = &http.Server{Handler: http.HandlerFunc(c.serveTunnel), ReadHeaderTimeout: probeTimeout}
	go func() { _ = c.proxyServer.Serve(listener) }()
	return nil
}

func (c *Cluster) serveTunnel(response http.ResponseWriter, request *http.Request) {
	index := slices.IndexFunc(c.routes, func(route nodeRoute) bool { return route.route.Address() == request.Host })
	if request.Method != http.MethodConnect || index < 0 {
		http.Error(response, "expected CONNECT to a node of the cluster", http.StatusForbidden)
		return
	}
	target, err := new(net.Dialer).DialContext(request.Context(), "tcp", request.Host)
	if err != nil {
		http.Error(response, err.Error(), http.StatusBadGateway)
		return
	}
	defer target.Close()
	client, _, err := http.NewResponseController(response).Hijack()
	if err != nil {
		return
	}
	defer client.Close()
	c.routes[index].target.isTunnelTarget.Store(true)
	if _, err := io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n"); err == nil {
		link.JoinConnections(request.Context(), client, target)
	}
}

// IsTunnelTarget reports whether a gateway has connected to the named node through the proxy.
func (c *Cluster) IsTunnelTarget(name string) bool { return c.nodes[name].isTunnelTarget.Load() }
