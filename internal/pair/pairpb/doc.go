// Package pairpb holds the messages that the members of a pair exchange and store.
package pairpb

//go:generate protoc -I. -I../../record --go_out=. --go_opt=paths=source_relative pair.proto
