// Package transport carries messages between a gateway and a sequencer or relay over long, lossy links.
//
// A Session cuts each message into shards and sends the shards of the most urgent message first. It has
// two paths. On the UDP path it paces at the measured rate of the link and adds Reed-Solomon repair
// shards, so that a lost packet costs no round trip. While UDP does not work, it spreads the shards over
// a pool of TLS connections. Shards on a path or connection that falls silent are sent again on another.
//
// An Authenticator decides whom each end admits. docs/transport.md has the wire format.
package transport
