// Package feed implements the change feed: one totally ordered, hash-chained log of batches in the
// bucket, which every gateway applies.
//
// A Client follows the feed, publishes a gateway's records and commits its entry objects. It uses
// a Sequencer when one is reachable and otherwise only the bucket. A Sequencer has no durable
// state, and any number of them is safe, because If-None-Match admits one batch per sequence.
//
// The package follows the determinism rules of package platform. Package transport connects
// clients and sequencers over TLS.
package feed
