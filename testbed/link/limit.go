package link

import "fmt"

// pathLimit is a bottleneck that packets cross before their link's own.
type pathLimit struct {
	toTarget, toClient *Pipe
}

// LimitPaths adds one bottleneck in each direction, which all paths share, until stop is called. That drops the packets
// that are in it. The paths must belong to PacketLinks.
func LimitPaths(paths []Path, config Config) (stop func(), err error) {
	var routes []*packetRoute
	for _, path := range paths {
		route, isPacketRoute := path.(*packetRoute)
		if !isPacketRoute {
			return nil, fmt.Errorf("the path to %s carries no packets", path.Address())
		}
		routes = append(routes, route)
	}
	limit := &pathLimit{}
	if limit.toTarget, err = NewPipe(config, func([][]byte) {}); err != nil {
		return nil, err
	}
	if limit.toClient, err = NewPipe(config, func([][]byte) {}); err != nil {
		limit.toTarget.Close()
		return nil, err
	}
	for _, route := range routes {
		route.limit.Store(limit)
	}
	return func() {
		for _, route := range routes {
			route.limit.Store(nil)
		}
		limit.toTarget.Close()
		limit.toClient.Close()
	}, nil
}
