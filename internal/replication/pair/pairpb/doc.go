// Package pairpb holds the messages that the members of a pair exchange and store.
package pairpb

//go:generate protoc -I. -I../../../storage/record --go_out=. --go_opt=paths=source_relative pair.proto
